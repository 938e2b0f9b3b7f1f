package org.quorate.replica.worker;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.net.Response;

/**
 * Answers once this worker holds every entry that anybody had a receipt for when it was asked. Many
 * callers share one poll of the replicas. That ends on a thread that serves peers, so their answers
 * are made on another.
 */
final class CurrentAnswers implements AutoCloseable {
  private static final Response NOT_CURRENT =
      Response.busy(Duration.ofMillis(200), "no quorum confirms that this replica is up to date");

  private final class Poll {
    final boolean current;
    private @Nullable Response large;

    Poll(boolean current) {
      this.current = current;
    }

    synchronized Response large() {
      if (large == null) {
        large = makeLarge.get();
      }
      return large;
    }
  }

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final SharedCall<Poll> polls;
  private final Supplier<Response> makeLarge;
  private final Duration limit;

  /**
   * @param limit how long any answer may take, before the caller is told to ask again
   * @param catchUp completes once the worker holds all that a quorum reports afresh
   * @param makeLarge makes the answer that {@link #large} gives
   */
  CurrentAnswers(
      Duration limit, Supplier<CompletableFuture<?>> catchUp, Supplier<Response> makeLarge) {
    this.limit = limit;
    this.makeLarge = makeLarge;
    polls =
        new SharedCall<>(
            "confirm-size",
            () -> catchUp.get().handleAsync((_, failure) -> new Poll(failure == null), threads));
  }

  CompletableFuture<Response> small(Supplier<CompletableFuture<Response>> answer) {
    return whenCurrent(_ -> answer.get());
  }

  /** It is made once for all who share a poll. */
  CompletableFuture<Response> large() {
    return whenCurrent(poll -> poll.large().now());
  }

  private CompletableFuture<Response> whenCurrent(
      Function<Poll, CompletableFuture<Response>> answer) {
    return inTime(
        polls
            .call()
            .exceptionally(_ -> new Poll(false))
            .thenCompose(poll -> poll.current ? answer.apply(poll) : NOT_CURRENT.now()));
  }

  /** The same limit, for an answer that needs no poll. */
  CompletableFuture<Response> inTime(CompletableFuture<Response> answer) {
    return answer.completeOnTimeout(NOT_CURRENT, limit.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    polls.close();
    threads.shutdown();
  }
}
