package org.quorate.base;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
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
