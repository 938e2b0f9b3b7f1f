package org.quorate.operations;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;

/**
 * Delays the officer's order until the members who had pressed Cast are through, and prevents it
 * while they cannot vote. Servers that lie can only use up the officer's limit, so their word needs
 * no proof.
 */
public final class WaitForMembers {
  private static final long SAYS_EVERY = 5_000;

  /** Gives the next round of a {@link CastingPoll}. */
  interface Nodes {
    CastingPoll.Round ask() throws IOException, InterruptedException;
  }

  /** A server's latest answer. Its first member began to wait no earlier than {@code since}. */
  private record Word(int members, long since, long heardAt) {}

  private final Nodes nodes;
  private final int needed;
  private final LongSupplier millis;
  private final Consumer<String> say;
  private final Map<Peer, Word> waiting = new HashMap<>();
  private final Set<Peer> named = new HashSet<>();

  /** {@code needed} is how many authorities a ballot needs. */
  WaitForMembers(Nodes nodes, int needed, LongSupplier millis, Consumer<String> say) {
    this.nodes = nodes;
    this.needed = needed;
    this.millis = millis;
    this.say = say;
  }

  /** It gives {@code say} each line for the officer. */
  public static WaitForMembers of(Manifest manifest, Network network, Consumer<String> say) {
    LongSupplier millis = () -> System.nanoTime() / 1_000_000;
    int needed = manifest.parameters().authorities() - manifest.parameters().maxAbsent();
    return new WaitForMembers(
        new CastingPoll(manifest, network, millis)::next, needed, millis, say);
  }

  /**
   * Waits until every member who keeps trying has found a server. It then waits twice: for those
   * who are at a server, and for those who are at one when they are through. The second time covers
   * whoever moved to another.
   *
   * @throws IllegalStateException if the limit ends in an outage, or before those whom one held up
   *     have had their next tries
   */
  public void await(Duration limit) throws IOException, InterruptedException {
    long start = millis.getAsLong();
    Outages outages = new Outages(needed, start);
    long before = start;
    long saidAt = start - SAYS_EVERY;
    boolean found = false;
    for (int waitsLeft = 2; waitsLeft > 0; ) {
      long askedAt = millis.getAsLong();
      CastingPoll.Round round = nodes.ask();
      long now = millis.getAsLong();
      if (round.board() == CastingPoll.Board.CLOSED) {
        return;
      }
      outages.hear(round, now);
      listen(round, askedAt, now, outages);
      nameSilent(round);
      if (!found || outages.isOn(now)) {
        found = outages.allHaveFoundAServer(start, now);
        before = now;
        waitsLeft = 2;
      }
      SortedMap<Integer, Long> busy = authoritiesWithMembersFrom(before);
      long left = start + limit.toMillis() - now;
      if (found && busy.isEmpty() && outages.obstacle().isEmpty()) {
        waitsLeft--;
        before = now;
      } else if (left > 0 && now - saidAt >= SAYS_EVERY) {
        saidAt = now;
        say.accept(
            "Waiting up to %d s more for members who have pressed Cast (--now does not). %s"
                .formatted(Math.ceilDiv(left, 1000), cause(outages, busy)));
      } else if (left <= 0 && (outages.obstacle().isEmpty() || outages.isOn(now))) {
        if (!found && outages.sawAny()) {
          throw leftOpen(outages);
        }
        say.accept(
            "The time is up, so those who still wait will be refused. " + cause(outages, busy));
        return;
      }
    }
  }

  private static IllegalStateException leftOpen(Outages outages) {
    return new IllegalStateException(
        "no close was ordered, since it would refuse members who have pressed Cast: %s. See `quorate status`, and close again once members can vote. `quorate close --now` closes all the same."
            .formatted(
                outages.obstacle().orElse("they have had no time to try again after an outage")));
  }

  private static String cause(Outages outages, SortedMap<Integer, Long> busy) {
    return outages
        .obstacle()
        .map(why -> "They cannot vote now: " + why + ".")
        .orElseGet(() -> busy.isEmpty() ? "Some may be between two tries." : inWords(busy));
  }

  /** A silent server's last word stands until its members have had time to go elsewhere. */
  private void listen(CastingPoll.Round round, long askedAt, long now, Outages outages) {
    waiting.values().removeIf(word -> outages.allHaveFoundAServer(word.heardAt, now));
    round
        .answers()
        .forEach(
            (server, status) -> {
              waiting.remove(server);
              if (status.longestWaitMs() > 0) {
                waiting.put(
                    server, new Word(status.members(), askedAt - status.longestWaitMs(), now));
              }
            });
  }

  private void nameSilent(CastingPoll.Round round) {
    List<Peer> silent =
        round.listed().stream()
            .filter(server -> !round.answers().containsKey(server))
            .sorted(Comparator.comparingInt(Peer::number).thenComparingInt(Peer::index))
            .toList();
    if (named.addAll(silent)) {
      say.accept(
          silent.stream()
              .map(one -> "server %d of authority %d".formatted(one.index() + 1, one.number()))
              .collect(Collectors.joining(", ", "No answer from ", ".")));
    }
  }

  /** For each, the members at those of its servers that have one from before this time. */
  private SortedMap<Integer, Long> authoritiesWithMembersFrom(long before) {
    SortedMap<Integer, Long> members = new TreeMap<>();
    waiting.forEach(
        (server, word) -> {
          if (word.since < before) {
            members.merge(server.number(), (long) word.members, Long::sum);
          }
        });
    return members;
  }

  private static String inWords(SortedMap<Integer, Long> members) {
    return members.entrySet().stream()
        .map(
            at ->
                "authority "
                    + at.getKey()
                    + (at.getValue() == 0 ? " expects some to try again" : " has " + at.getValue()))
        .collect(Collectors.joining(", ", "By their own word, ", "."));
  }
}
