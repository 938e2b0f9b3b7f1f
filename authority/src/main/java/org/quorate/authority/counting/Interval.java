package org.quorate.authority.counting;

import java.time.Duration;

/** Paces something that a loop does now and then. For one thread. */
final class Interval {
  /** Work that says when it is {@link #done} takes a fifth of the time at most. */
  private static final int SHARES = 5;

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

  /** The work that was due is done. If it took long, the next is put off in proportion. */
  void done() {
    long began = next - nanos;
    next = began + Math.max(nanos, SHARES * (System.nanoTime() - began));
  }
}
