package org.quorate.operations;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.election.DisplayText;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.operations.ClusterStatus.Phase;
import org.quorate.protocol.definition.Definition;

/** The part of the status that tells who has signed which deadline, and whom the end waits for. */
public final class ClosingStatus {
  /**
   * What counters may take, after the grace period, to agree on the close and have it logged. For
   * 30 s of it they may wait for one that is silent to them, which nobody else can tell.
   */
  private static final Duration TIME_TO_CLOSE = Duration.ofSeconds(45);

  /** A time after the log's deadline, and the authorities that hold the close back for it. */
  public record LaterDeadline(Instant deadline, List<Integer> authorities) {
    String text(Definition definition) {
      return "A later close, %s, is signed by %s. It needs %d."
          .formatted(
              DisplayText.time(deadline, definition.zone()),
              named(authorities),
              definition.threshold());
    }
  }

  private final Definition definition;
  private final Map<Integer, CompletableFuture<@Nullable ClosingState>> replies = new TreeMap<>();
  private final List<CompletableFuture<Optional<Outcome>>> outcomes = new ArrayList<>();

  /** Asks every counter, and does not wait. */
  ClosingStatus(Definition definition, Network network, Duration timeout) {
    this.definition = definition;
    Request result =
        Request.get("/result").allowingAnswerOf(Outcome.maxBytes(definition.parameters()));
    for (int j = 1; j <= definition.authorities().size(); j++) {
      replies.put(
          j,
          network
              .send(Endpoints.counter(definition, j), Request.get(ClosingState.PATH), timeout)
              .thenApply(reply -> Json.read(reply.body(), ClosingState.class))
              .handle((state, _) -> state));
      outcomes.add(
          network
              .send(Endpoints.counter(definition, j), result, timeout)
              .thenApply(reply -> Json.read(reply.body(), Outcome.class))
              .handle((outcome, _) -> Optional.ofNullable(outcome)));
    }
  }

  /** The authorities whose openings are wrong, by the word of most counters that answered. */
  Set<Integer> excluded() {
    List<Outcome> said =
        outcomes.stream().flatMap(one -> Futures.join(one, StatusProbe.LONGEST).stream()).toList();
    return IntStream.rangeClosed(1, definition.authorities().size())
        .filter(j -> 2 * said.stream().filter(one -> excludes(one, j)).count() > said.size())
        .boxed()
        .collect(toSet());
  }

  private static boolean excludes(Outcome outcome, int authority) {
    return outcome.excluded().stream().anyMatch(wrong -> wrong.authority() == authority);
  }

  /** By authority, for those that answered and have something to say. */
  private <T> SortedMap<Integer, T> said(Function<ClosingState, @Nullable T> field) {
    SortedMap<Integer, T> said = new TreeMap<>();
    replies.forEach(
        (authority, reply) -> {
          ClosingState state = Futures.join(reply, StatusProbe.LONGEST);
          T value = state == null ? null : field.apply(state);
          if (value != null) {
            said.put(authority, value);
          }
        });
    return said;
  }

  List<LaterDeadline> laterDeadlines(Instant deadline) {
    SortedMap<Instant, List<Integer>> signers = new TreeMap<>();
    said(ClosingState::holdsUntil)
        .forEach((j, until) -> signers.computeIfAbsent(until, _ -> new ArrayList<>()).add(j));
    return signers.entrySet().stream()
        .filter(each -> each.getKey().isAfter(deadline))
        .map(each -> new LaterDeadline(each.getKey(), each.getValue()))
        .toList();
  }

  /** Unless it {@code heardBoard}, it cannot tell whether the close is overdue. */
  List<String> problems(
      Phase phase, Instant now, Instant deadline, List<Integer> opened, boolean heardBoard) {
    List<String> problems = new ArrayList<>();
    SortedMap<Integer, String> goneBack = said(ClosingState::goneBack);
    if (goneBack.size() >= definition.threshold()) {
      problems.add(
          "The board has gone back from a log that was seen by %s. See `quorate replica restore`."
              .formatted(named(goneBack.keySet())));
    }
    Instant graceBegan = now.minus(definition.grace());
    if (heardBoard && phase == Phase.CLOSING && !graceBegan.isBefore(deadline)) {
      List<Integer> holding =
          laterDeadlines(graceBegan).stream()
              .flatMap(later -> later.authorities().stream())
              .sorted()
              .toList();
      if (areNeeded(holding)) {
        problems.add(
            ("The close is overdue, and waits for %s, who signed a later time. Either %d"
                    + " authorities sign that time, or its signers run `quorate election extend"
                    + " --withdraw`.")
                .formatted(named(holding), definition.threshold()));
      } else if (graceBegan.isAfter(deadline.plus(TIME_TO_CLOSE))) {
        problems.add(
            "The close is overdue by %d s on this machine's clock. Check the nodes' clocks, and the counters' logs."
                .formatted(Duration.between(deadline, graceBegan).toSeconds()));
      }
    }
    SortedMap<Integer, String> unconfirmed = said(ClosingState::unconfirmed);
    if (phase == Phase.CLOSED
        && opened.size() < definition.threshold()
        && areNeeded(unconfirmed.keySet())) {
      problems.add(
          "The count waits for `quorate authority confirm` by %s. Authority %d says: %.160s."
              .formatted(
                  named(unconfirmed.keySet()),
                  unconfirmed.firstKey(),
                  unconfirmed.firstEntry().getValue()));
    }
    return problems;
  }

  /** What so few say that all of them may be lying. */
  List<String> claims() {
    Set<Integer> goneBack = said(ClosingState::goneBack).keySet();
    return goneBack.isEmpty() || goneBack.size() >= definition.threshold()
        ? List.of()
        : List.of(
            "Only %s %s that the board has gone back."
                .formatted(named(goneBack), goneBack.size() == 1 ? "says" : "say"));
  }

  /** Whether the other counters that answered are too few to go on without these. */
  private boolean areNeeded(Collection<Integer> some) {
    return !some.isEmpty() && said(state -> state).size() - some.size() < definition.threshold();
  }

  private static String named(Collection<Integer> authorities) {
    return (authorities.size() == 1 ? "authority " : "authorities ")
        + authorities.stream().map(String::valueOf).collect(joining(", "));
  }
}
