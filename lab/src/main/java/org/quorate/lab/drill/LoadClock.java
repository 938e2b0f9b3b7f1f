package org.quorate.lab.drill;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Time since the start of the load. Machines agree on the start; after that it is monotonic. */
public final class LoadClock {
  private final long startNanos;

  public LoadClock(Instant start) {
    startNanos = System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
  }

  public int millis() {
    return (int) Math.floorDiv(System.nanoTime() - startNanos, 1_000_000L);
  }

  public double seconds() {
    return millis() / 1000.0;
  }

  /** The time left until this microsecond, which is negative once it has passed. */
  public Duration until(long micros) {
    return Duration.ofNanos(startNanos + micros * 1000 - System.nanoTime());
  }

  /** Completes at this microsecond, or at once if it has passed. What follows it must be brief. */
  public CompletableFuture<Boolean> at(long micros) {
    long left = until(micros).toNanos();
    return left <= 0
        ? CompletableFuture.completedFuture(true)
        : new CompletableFuture<Boolean>().completeOnTimeout(true, left, TimeUnit.NANOSECONDS);
  }

  public void sleepUntil(double seconds) throws InterruptedException {
    long due = startNanos + (long) (seconds * 1e9);
    for (long left = due - System.nanoTime(); left > 0; left = due - System.nanoTime()) {
      LockSupport.parkNanos(left);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
