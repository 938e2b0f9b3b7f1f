package org.quorate.drill;

import java.time.Duration;
import java.time.Instant;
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
