package org.quorate.base;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Waiting for futures, and getting their failures out of the wrappers. */
public final class Futures {
  private Futures() {}

  /** The failure inside the wrappers that futures add. */
  public static Throwable cause(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapper && failure.getCause() != null ? cause(failure.getCause()) : failure;
  }

  /** The future's value. Its failure is thrown as it is, or wrapped if it is checked. */
  public static <T> T await(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      switch (cause(e)) {
        case RuntimeException unchecked -> throw unchecked;
        case Error error -> throw error;
        case IOException io -> throw new UncheckedIOException(io.getMessage(), io);
        default -> throw new IllegalStateException(e.getMessage(), e);
      }
    }
  }

  /** Like {@link #await}, for callers whose only checked exception is {@link IOException}. */
  public static <T> T awaitIo(Future<T> future) throws IOException {
    try {
      return await(future);
    } catch (InterruptedException e) {
      throw interrupted();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Gives a set of answers one deadline. The result completes once each has come or failed, or the
   * time is up. Whoever has heard enough may complete or cancel it sooner. However it ends, the
   * answers that are still open are cancelled.
   */
  public static CompletableFuture<Void> gather(
      Collection<? extends CompletableFuture<?>> answers, Duration limit) {
    CompletableFuture<?>[] all = answers.toArray(CompletableFuture<?>[]::new);
    Runnable cancelTheRest = () -> List.of(all).forEach(answer -> answer.cancel(false));
    CompletableFuture<Void> over = new CompletableFuture<>();
    CompletableFuture<Void> ended =
        CompletableFuture.allOf(all).completeOnTimeout(null, limit.toNanos(), TimeUnit.NANOSECONDS);
    then(
        ended,
        (_, _) -> {
          cancelTheRest.run();
          over.complete(null);
        });
    then(over, (_, _) -> cancelTheRest.run());
    return over;
  }

  /** Waits for {@link #gather}. Afterwards each answer is done: see {@link #answer}. */
  public static void awaitAll(Collection<? extends CompletableFuture<?>> answers, Duration limit)
      throws InterruptedIOException {
    awaitAll(answers, limit, new CompletableFuture<>());
  }

  /**
   * As {@link #awaitAll(Collection, Duration)}, but no longer than until {@code enough} is done.
   */
  public static void awaitAll(
      Collection<? extends CompletableFuture<?>> answers,
      Duration limit,
      CompletableFuture<?> enough)
      throws InterruptedIOException {
    CompletableFuture<Void> over = gather(answers, limit);
    then(enough, (_, _) -> over.complete(null));
    try {
      await(over);
    } catch (InterruptedException e) {
      throw interrupted();
    } finally {
      answers.forEach(answer -> answer.cancel(false));
    }
  }

  /** Waits for one answer, and cancels it if it is late. A failure is thrown as by awaitIo. */
  public static <T> T awaitIo(CompletableFuture<T> answer, Duration limit) throws IOException {
    awaitAll(List.of(answer), limit);
    if (answer.isCancelled()) {
      throw new IOException("no answer in " + limit.toMillis() + " ms");
    }
    return awaitIo(answer);
  }

  /** The same, for callers with no checked exception: it comes in a CompletionException. */
  public static <T> T join(CompletableFuture<T> answer, Duration limit) {
    try {
      return awaitIo(answer, limit);
    } catch (IOException e) {
      throw new CompletionException(e);
    }
  }

  /** Waits for an executor's task, and interrupts it if it is late. It fails as awaitIo does. */
  public static <T> T awaitTask(Future<T> task, Duration limit) throws IOException {
    try {
      return task.get(limit.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException failed) {
      return awaitIo(task);
    } catch (InterruptedException e) {
      throw interrupted();
    } catch (TimeoutException e) {
      task.cancel(true);
      throw new IOException("no answer in " + limit.toMillis() + " ms", e);
    }
  }

  /** The value, if it has come. It never waits. */
  public static <T> Optional<T> answer(CompletableFuture<T> future) {
    return future.state() == Future.State.SUCCESS
        ? Optional.ofNullable(future.resultNow())
        : Optional.empty();
  }

  /**
   * Gives {@code derived}, whose end now cancels {@code source}. Cancelling a later stage of a
   * chain does not otherwise reach the request that began it.
   */
  public static <T> CompletableFuture<T> linked(Future<?> source, CompletableFuture<T> derived) {
    then(derived, (_, _) -> source.cancel(false));
    return derived;
  }

  /** Restores the thread's interrupt flag, and gives the exception to throw for it. */
  public static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting");
  }

  /**
   * Ends a chain. The action gets the value or the unwrapped failure, and null for the other. What
   * the action throws is logged, where a plain callback would lose it.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static <T> void then(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> action) {
    future.whenComplete(
        (value, failure) -> {
          try {
            action.accept(value, failure == null ? null : cause(failure));
          } catch (RuntimeException e) {
            LoggerFactory.getLogger(Futures.class).error("a callback failed", e);
          }
        });
  }
}
