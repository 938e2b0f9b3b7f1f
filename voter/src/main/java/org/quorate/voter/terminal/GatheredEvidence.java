package org.quorate.voter.terminal;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.reading.Proven;
import org.quorate.tlog.Policy;
import org.quorate.voter.terminal.Evidence.Fact;
import org.quorate.voter.terminal.Evidence.Source;
import org.quorate.voter.terminal.Evidence.Whose;
import org.quorate.voter.visit.Verdict;

/**
 * The evidence of one run, which only grows. Any thread adds to it, and the dialogue's thread waits
 * on it. It ranks nothing: {@link Told#of} does.
 */
final class GatheredEvidence {
  private record Logged(long position, Proven proven) {}

  private final Policy policy;
  private final Map<Source, Logged> ballots = new EnumMap<>(Source.class);
  private final Map<Fact, Verdict> refusals = new EnumMap<>(Fact.class);
  private final Set<Fact> facts = EnumSet.noneOf(Fact.class);
  private byte @Nullable [] made;
  private Whose madeFrom = Whose.OTHER;
  private @Nullable RuntimeException obstacle;

  GatheredEvidence(Policy policy) {
    this.policy = policy;
  }

  synchronized void made(byte[] ballot, Whose whose) {
    made = ballot;
    madeFrom = whose;
  }

  /**
   * Adds a ballot of hers.
   *
   * @throws IllegalArgumentException unless a quorum certifies it
   */
  synchronized void add(Source source, Proven ballot) {
    ballots.put(source, new Logged(ballot.verify(policy).index(), ballot));
    notifyAll();
  }

  synchronized void add(Fact fact) {
    facts.add(fact);
    notifyAll();
  }

  /** Adds the board's verdict on a post or a look-up. */
  synchronized void add(Verdict verdict) {
    switch (verdict) {
      case Verdict.Receipt hers -> add(Source.BOARD, new Proven(hers.ballot(), hers.proof()));
      case Verdict.AlreadyVoted any -> add(Source.BOARD, new Proven(any.ballot(), any.proof()));
      case Verdict.Revoked _ -> refuse(Fact.REVOKED, verdict);
      case Verdict.Closed _ -> refuse(Fact.CLOSED, verdict);
      case Verdict.Invalid _ -> refuse(Fact.INVALID, verdict);
    }
  }

  private void refuse(Fact fact, Verdict verdict) {
    refusals.put(fact, verdict);
    add(fact);
  }

  /** Makes a wait throw this, unless the evidence ends her visit anyway. */
  synchronized void obstruct(RuntimeException why) {
    obstacle = why;
    notifyAll();
  }

  synchronized boolean has(Fact fact) {
    return facts.contains(fact);
  }

  synchronized Told told() {
    Map<Source, Whose> whose = new EnumMap<>(Source.class);
    ballots.forEach(
        (source, logged) ->
            whose.put(
                source, Arrays.equals(logged.proven().entry(), made) ? madeFrom : Whose.OTHER));
    return Told.of(new Evidence(whose, made == null ? null : madeFrom, Set.copyOf(facts)));
  }

  boolean endsVisit() {
    return told().kind().endsVisit();
  }

  /** The ballot and receipt that came from this source, which has given one. */
  synchronized Proven proof(Source source) {
    return requireNonNull(ballots.get(source)).proven();
  }

  /** The board's verdict that stands behind what she is told. */
  synchronized Verdict verdict(Told told) {
    return switch (told.kind()) {
      case CAST, CAST_EARLIER, ALREADY_VOTED -> {
        Logged logged = requireNonNull(ballots.get(told.source()));
        Proven proven = logged.proven();
        yield told.kind() == Told.Kind.ALREADY_VOTED
            ? new Verdict.AlreadyVoted(logged.position(), proven.entry(), proven.proof())
            : new Verdict.Receipt(logged.position(), proven.entry(), proven.proof());
      }
      case LOST, REVOKED, CLOSED ->
          requireNonNull(refusals.get(has(Fact.REVOKED) ? Fact.REVOKED : Fact.CLOSED));
      case INVALID -> requireNonNull(refusals.get(Fact.INVALID));
      case NOT_RUNNING -> throw new BoardNotice.NotRunning();
      case INACTIVE ->
          throw new IllegalStateException(
              "this code is not active: the board lacks the registrar's change that issued it. Your"
                  + " ballot is saved here, and is not cast. Tell the help desk or the organiser, and"
                  + " once they have mended it, run this command again");
      case UNANSWERED -> throw new TerminalVote.Unanswered(made != null);
      case AWAITS_COPY, POSTING, ENDED, LATE, OPEN ->
          throw new IllegalStateException("no verdict yet: " + told.kind());
    };
  }

  /** The answer, or nothing if the evidence ends her visit before it comes. */
  synchronized <T> Optional<T> await(CompletableFuture<T> answer) throws InterruptedException {
    wakeOn(answer);
    while (!answer.isDone() && !isStopped()) {
      wait();
    }
    return answer.isDone() ? Optional.of(Futures.await(answer)) : Optional.empty();
  }

  /** Waits a while for the condition, which is tested at new evidence and when the answer comes. */
  synchronized void await(CompletableFuture<?> answer, BooleanSupplier condition, Duration limit)
      throws InterruptedException {
    wakeOn(answer);
    long end = System.nanoTime() + limit.toNanos();
    while (!answer.isDone() && !condition.getAsBoolean() && !isStopped()) {
      long left = end - System.nanoTime();
      if (left <= 0) {
        return;
      }
      TimeUnit.NANOSECONDS.timedWait(this, left);
    }
  }

  synchronized void awaitSearch() throws InterruptedException {
    while (told().kind() == Told.Kind.AWAITS_COPY) {
      wait();
    }
  }

  private boolean isStopped() {
    if (obstacle != null && !endsVisit()) {
      throw obstacle;
    }
    return endsVisit();
  }

  private void wakeOn(CompletableFuture<?> answer) {
    Futures.then(answer, (_, _) -> wake());
  }

  private synchronized void wake() {
    notifyAll();
  }
}
