package org.quorate.net.admission;

/** How often something has happened in the last ten seconds. */
final class RecentCount {
  private static final int SLICE = 250;
  private static final int SLICES = 40;

  private final int[] counts = new int[SLICES];
  private long slice;

  void add(long now) {
    advance(now);
    counts[Math.floorMod(slice, SLICES)]++;
  }

  /** The rate over about so many milliseconds, up to now. */
  double perMilli(int millis, long now) {
    advance(now);
    int whole = millis / SLICE;
    long sum = 0;
    for (int back = 0; back <= whole; back++) {
      sum += at(back);
    }
    return (double) sum / (whole * SLICE + Math.floorMod(now, SLICE));
  }

  /** The best rate over any two seconds. One second's would follow the sizes of batches. */
  int bestPerSecond(long now) {
    advance(now);
    int window = 2_000 / SLICE;
    int best = 0;
    int sum = 0;
    for (int back = 0; back < SLICES; back++) {
      sum += at(back) - (back < window ? 0 : at(back - window));
      best = Math.max(best, sum);
    }
    return best / 2;
  }

  private int at(int slicesBack) {
    return counts[Math.floorMod(slice - slicesBack, SLICES)];
  }

  private void advance(long now) {
    long latest = Math.floorDiv(now, SLICE);
    for (long next = Math.max(slice, latest - SLICES) + 1; next <= latest; next++) {
      counts[Math.floorMod(next, SLICES)] = 0;
    }
    slice = Math.max(slice, latest);
  }
}
