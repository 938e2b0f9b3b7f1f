package org.quorate.consensus;

import java.util.Arrays;

/** The median of the last few rounds' waits, which f slow leaders cannot move. */
final class Median {
  private static final int LEAST_SAMPLES = 9;

  private final long[] samples;
  private int next;
  private long value;

  Median(Membership members, long initial) {
    samples = new long[Math.max(LEAST_SAMPLES, members.size())];
    Arrays.fill(samples, initial);
    value = initial;
  }

  void add(long sample) {
    samples[next] = sample;
    next = (next + 1) % samples.length;
    long[] sorted = samples.clone();
    Arrays.sort(sorted);
    value = sorted[sorted.length / 2];
  }

  long value() {
    return value;
  }
}
