package org.quorate.base;

import java.util.Arrays;

/** The exact median of the last few samples, which a minority cannot move. Not thread-safe. */
public final class RecentMedian {
  private final long[] samples;
  private int next;
  private int count;
  private long value;

  /** Starts with no samples. */
  public RecentMedian(int length) {
    samples = new long[length];
  }

  /** Starts as if every sample so far had been {@code initial}. */
  public RecentMedian(int length, long initial) {
    this(length);
    Arrays.fill(samples, initial);
    count = length;
    value = initial;
  }

  public void add(long sample) {
    samples[next] = sample;
    next = (next + 1) % samples.length;
    count = Math.min(count + 1, samples.length);
    long[] sorted = Arrays.copyOf(samples, count);
    Arrays.sort(sorted);
    value = sorted[count / 2];
  }

  public boolean isEmpty() {
    return count == 0;
  }

  /** The higher of two middle samples, and 0 while there are none. */
  public long value() {
    return value;
  }
}
