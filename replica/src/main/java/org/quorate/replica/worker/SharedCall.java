package org.quorate.replica.worker;

import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.base.Batcher;

/** Lets many callers share one call. Each gets the answer of a call that began after it asked. */
public final class SharedCall<T> implements AutoCloseable {
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(20);
  private static final int MAX_WAITING = 1 << 15;

  private record Begun<T>(CompletableFuture<T> answer) {}

  private final Batcher<Boolean, Begun<T>> callers;

  public SharedCall(String name, Supplier<CompletableFuture<T>> call) {
    callers =
        new Batcher<>(
            name,
            1,
            MAX_WAITING,
            MAX_WAITING - 1,
            BETWEEN_CALLS,
            waiting -> Collections.nCopies(waiting.size(), new Begun<>(call.get())));
  }

  public CompletableFuture<T> call() {
    return callers.submit(true).thenCompose(Begun::answer);
  }

  @Override
  public void close() {
    callers.close();
  }
}
