package org.quorate.client.casting;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.quorate.client.casting.ClientTotals.Event;
import org.quorate.client.casting.ReplyQueue.Letter;
import org.quorate.client.reading.WorkerChoice;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.Definition;

/**
 * One request, put to one replica after another until the replies settle it.
 *
 * <p>She goes on to the next replica at once after a refusal or one of the first f failures, after
 * a pause on later failures, and after a short silence, or once her post is overtaken, without
 * giving up on the silent one. Workers known to be slow come last. At most f + 1 requests are in
 * flight: one of those is with an honest replica, so more would only add load to a board that is
 * already stuck.
 */
final class HedgedRequest {

  /** What one reply is worth. */
  sealed interface Ruling<T> {
    /** The request is settled. */
    record Final<T>(T value) implements Ruling<T> {}

    /** Counted towards f + 1 alike; this replica is not asked again. */
    record Noted<T>() implements Ruling<T> {}

    /** Busy, or not to be believed; this replica is asked again in its turn. */
    record Useless<T>() implements Ruling<T> {}
  }

  /** Rules on replies. Throwing IllegalArgumentException is the same as ruling one useless. */
  @FunctionalInterface
  interface Judge<T> {
    Ruling<T> rule(Response reply) throws InterruptedException;
  }

  /** Stands in for "until a reply comes"; every request has a shorter time-out. */
  private static final long IDLE_NANOS = Duration.ofMinutes(1).toNanos();

  private final Definition definition;
  private final Network network;
  private final ClientTotals counters;
  private final WorkerChoice workers;
  private final RetryBudget retries;
  private final boolean post;
  private final long began = System.nanoTime();
  private final int member;
  private final Request request;
  private final Deque<Integer> turns = new ArrayDeque<>();
  private final int[] timesAsked;
  private final WorkerChoice.@Nullable Post[] posts;
  private final ReplyQueue<Response> mail = new ReplyQueue<>();

  /** Whether the next request follows a failure or a silence, and so needs a token. */
  private boolean retrying;

  private int looksForToken;

  /** The latest post, while it is neither answered nor overtaken. */
  private WorkerChoice.@Nullable Post watched;

  HedgedRequest(BoardClient board, int member, int preferred, Request request) {
    this.definition = board.manifest().definition();
    this.network = board.network();
    this.counters = board.counters();
    this.workers = board.workers();
    this.retries = board.retries();
    this.post = request.method().equals("POST");
    this.member = member;
    this.request = request;
    int replicas = definition.replicas().size();
    timesAsked = new int[replicas + 1];
    posts = new WorkerChoice.Post[replicas + 1];
    List<Integer> others = new ArrayList<>(replicas);
    for (int r = 1; r <= replicas; r++) {
      if (r != preferred) {
        others.add(r);
      }
    }
    Collections.shuffle(others, ThreadLocalRandom.current());
    turns.add(preferred);
    turns.addAll(others);
  }

  /** Never gives up. */
  <T> T settle(Judge<T> judge) throws InterruptedException {
    return run(judge, false).orElseThrow();
  }

  /**
   * Asks each replica at most once, and stops when all that are left have been silent a while. It
   * asks no further after a failure that the retry budget does not cover, so that a crowd spares
   * replicas that are starting.
   */
  <T> Optional<T> tryOnce(Judge<T> judge) throws InterruptedException {
    return run(judge, true);
  }

  private <T> Optional<T> run(Judge<T> judge, boolean once) throws InterruptedException {

    int failures = 0;
    long nextAsk = System.nanoTime();
    while (true) {
      long now = System.nanoTime();
      if (watched != null && watched.isOvertaken()) {
        watched = null;
        nextAsk = now;
      }
      if (mayAsk() && now - nextAsk >= 0) {
        nextAsk =
            now
                + (once || mayRetry()
                    ? ask(nextTurn())
                    : RetryTiming.afterNoToken(++looksForToken));
      } else if (turns.isEmpty() && mail.expected() == 0) {
        if (once) {
          return Optional.empty();
        }
        throw new IllegalStateException("the replicas' refusals disagree: more than f are faulty");
      }
      Letter<Response> letter =
          mail.next(mayAsk() ? wakeBy(nextAsk, now) : now + (once ? silence() : IDLE_NANOS));
      if (letter == null) {
        if (once && !mayAsk()) {
          return Optional.empty();
        }
        continue;
      }
      Response reply = letter.value();
      Ruling<T> ruling = reply == null ? new Ruling.Useless<>() : rule(judge, reply);
      report(posts[letter.from()], reply, ruling);
      if (ruling instanceof Ruling.Final<T>(T value)) {
        retries.succeeded();
        return Optional.of(value);
      }
      nextAsk = System.nanoTime();
      retrying = ruling instanceof Ruling.Useless<T>;
      if (retrying) {
        counters.count(Event.BOARD_FAILURES);
        if (!once) {
          turns.add(letter.from());
          nextAsk += pauseAfter(++failures, reply == null ? Duration.ZERO : reply.retryAfter());
        } else if (!turns.isEmpty() && !mayRetry()) {
          turns.clear();
        }
      }
    }
  }

  private long wakeBy(long nextAsk, long now) {
    return watched == null ? nextAsk : now + Math.min(nextAsk - now, workers.lookInterval());
  }

  private void report(
      WorkerChoice.@Nullable Post sent, @Nullable Response reply, Ruling<?> ruling) {
    watched = null;
    if (sent != null && (reply == null || ruling instanceof Ruling.Useless<?>)) {
      sent.failed();
    } else if (sent != null && ruling instanceof Ruling.Final<?>(Verdict.Receipt receipt)) {
      sent.served(receipt.position());
    }
  }

  private int nextTurn() {
    // Only the first time round, so that in the end every replica is asked.
    Integer next =
        turns.stream()
            .filter(r -> timesAsked[r] == 0 && workers.isQuick(r))
            .findFirst()
            .orElse(turns.element());
    turns.remove(next);
    return next;
  }

  private long pauseAfter(int failures, Duration hint) {
    int beyondFaults = failures - definition.faults();
    return beyondFaults <= 0
        ? 0
        : RetryTiming.afterFailure(beyondFaults, hint, System.nanoTime() - began);
  }

  private boolean mayAsk() {
    return !turns.isEmpty() && mail.expected() <= definition.faults();
  }

  private boolean mayRetry() {
    if (retrying && !retries.trySpend()) {
      counters.count(Event.RETRIES_HELD);
      return false;
    }
    return true;
  }

  private long silence() {
    return post ? workers.silence() : RetryTiming.NEXT_REPLICA_READ;
  }

  /** Returns how long to wait before asking another replica too. */
  private long ask(int replica) {
    retrying = true;
    counters.count(Event.BOARD_REQUESTS);

    if (mail.expected() > 0) {
      counters.count(Event.BOARD_HEDGES);
    }
    // Each new try at a replica goes to its next worker, in case hers is down.
    long place = Integer.toUnsignedLong(member) + timesAsked[replica]++;
    if (post) {
      WorkerChoice.Post sent = workers.post(replica, place, request, network);
      posts[replica] = sent;
      watched = sent;
      mail.expect(replica, sent.reply());
    } else {
      mail.expect(
          replica, network.send(workers.worker(replica, place), request, RetryTiming.READ_REQUEST));
    }
    return RetryTiming.about(silence());
  }

  private static <T> Ruling<T> rule(Judge<T> judge, Response reply) throws InterruptedException {
    try {
      return judge.rule(reply);
    } catch (IllegalArgumentException unproven) {
      return new Ruling.Useless<>();
    }
  }
}
