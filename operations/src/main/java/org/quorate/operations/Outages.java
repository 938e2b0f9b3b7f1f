package org.quorate.operations;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.quorate.protocol.line.CastingLimits.GIVE_UP;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.boardclient.health.UnfinishedStatus;

/**
 * Tells from the rounds of a {@link CastingPoll} whether members can vote, and whether all who keep
 * trying have had time to find a server. Times are in milliseconds.
 */
final class Outages {
  private final int needed;

  /** When each server last could not have served a member. */
  private final Map<Peer, Long> failedAt = new HashMap<>();

  /**
   * When one last answered, and could not have served. Nobody calls the siblings of such a server.
   */
  private long answeredInVainAt = Long.MIN_VALUE;

  private Set<Peer> listed = Set.of();
  private Optional<String> obstacle = Optional.empty();
  private long workedAt;
  private long worksSince;
  private boolean sawOutage;

  /** {@code needed} is how many authorities a ballot needs. Nothing is known before the start. */
  Outages(int needed, long start) {
    this.needed = needed;
    workedAt = start;
    worksSince = start;
  }

  void hear(CastingPoll.Round round, long now) {
    listed = round.listed();
    listed.stream()
        .filter(server -> !round.sealers().contains(server))
        .forEach(server -> failedAt.put(server, now));
    if (!round.sealers().containsAll(round.answers().keySet())) {
      answeredInVainAt = now;
    }
    obstacle = obstacleIn(round);
    if (obstacle.isEmpty()) {
      workedAt = now;
    } else if (isOn(now)) {
      worksSince = now;
      sawOutage = true;
    }
  }

  private Optional<String> obstacleIn(CastingPoll.Round round) {
    long answering = round.answers().keySet().stream().map(Peer::number).distinct().count();
    if (answering < needed) {
      return Optional.of(
          "a ballot needs %d authorities, and this machine hears %d".formatted(needed, answering));
    }
    if (round.sealers().isEmpty()) {
      return Optional.of("no server reaches the authorities that a ballot needs");
    }
    return round.board() == CastingPoll.Board.SILENT
        ? Optional.of("no probe gets through the board")
        : Optional.empty();
  }

  /** Why members could not vote in the last round. */
  Optional<String> obstacle() {
    return obstacle;
  }

  /** Whether that has lasted for so long that their requests have failed. */
  boolean isOn(long now) {
    return now - workedAt >= GIVE_UP;
  }

  boolean sawAny() {
    return sawOutage;
  }

  /**
   * Whether all who were looking for a server at that time have found one: since then, and since
   * the last outage, some span was long enough for the servers that failed in it.
   */
  boolean allHaveFoundAServer(long lookingAt, long now) {
    long earliest = Math.max(lookingAt, worksSince);
    return obstacle.isEmpty()
        && Stream.concat(Stream.of(earliest), failedAt.values().stream())
            .distinct()
            .anyMatch(from -> from >= earliest && now - from >= longestSearch(from));
  }

  /**
   * A member with no lights goes round the authorities. She tries one server of each in her first
   * round, and the next few in each later one.
   */
  private long longestSearch(long from) {
    Map<Boolean, Map<Integer, Long>> byFailure =
        listed.stream()
            .collect(
                Collectors.partitioningBy(
                    server -> failedAt.getOrDefault(server, from) > from,
                    groupingBy(Peer::number, counting())));
    Map<Integer, Long> failed = byFailure.getOrDefault(true, Map.of());
    Set<Integer> serving = byFailure.getOrDefault(false, Map.of()).keySet();
    if (serving.isEmpty()) {
      return Long.MAX_VALUE;
    }
    // A server that answers and cannot seal ends her search of its siblings.
    int atOnce = answeredInVainAt > from ? 1 : UnfinishedStatus.PROCESSES_AT_ONCE;
    IntToLongFunction roundsPast = j -> Math.ceilDiv(failed.getOrDefault(j, 0L), atOnce);
    long rounds = 1 + serving.stream().mapToLong(roundsPast::applyAsLong).min().orElseThrow();
    return UnfinishedStatus.longestSearch(
        failed.keySet().stream()
            .mapToLong(
                j -> serving.contains(j) ? Math.min(roundsPast.applyAsLong(j), rounds) : rounds)
            .sum());
  }
}
