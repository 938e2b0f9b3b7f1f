package org.quorate.replica.worker;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A search asks one holder at a time, and on a slow link must wait long for each. A holder that is
 * slow on purpose can make it wait as long. So a search that drags is raced by brief ones, which
 * leave out {@link SlowHolders}: no patience then delays what an honest holder can give at once.
 */
final class SearchRace {
  private static final Duration REST = Duration.ofSeconds(1);

  private SearchRace() {}

  /**
   * Returns the first complete result, or else the patient search's.
   *
   * @param patient is interrupted if it loses, so it must use no file
   * @param brief runs on the caller's thread
   */
  static <T> T run(Supplier<T> patient, Supplier<T> brief, Predicate<T> isComplete)
      throws InterruptedException {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread searcher =
        Thread.startVirtualThread(
            () -> {
              try {
                result.complete(patient.get());
              } catch (RuntimeException | Error e) {
                result.completeExceptionally(e);
              }
            });
    try {
      for (Duration wait = SlowHolders.BRIEF; ; wait = REST) {
        try {
          return result.get(wait.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException drags) {
          T found = brief.get();
          if (isComplete.test(found)) {
            return found;
          }
        }
      }
    } catch (ExecutionException e) {
      throw new IllegalStateException("a search failed", e.getCause());
    } finally {
      searcher.interrupt();
    }
  }
}
