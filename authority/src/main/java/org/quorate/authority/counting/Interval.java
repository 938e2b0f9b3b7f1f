package org.quorate.authority.counting;

import java.time.Duration;

/** Paces something that a loop does now and then. For one thread. */
final class Interval {
  private final long nanos;
  private long next = System.nanoTime();

  Interval(Duration period) {
    this.nanos = period.toNanos();
  }

  /** True the first time, and then once in each period at most. */
  boolean isDue() {
    long now = System.nanoTime();
    if (now - next < 0) {
      return false;
    }
    next = now + nanos;
    return true;
  }
}
