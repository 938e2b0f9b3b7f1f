package org.quorate.base;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Helpers for the ends of future chains. */
public final class Futures {
  private Futures() {}

  /** The failure inside the wrappers that futures add. */
  public static Throwable cause(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapper && failure.getCause() != null ? cause(failure.getCause()) : failure;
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
