package org.quorate.authority.line;

import org.quorate.protocol.line.Beat;

/** How fast a line has moved in the last few seconds. */
final class Pace {
  private static final int SLICE = 500;
  private static final int SLICES = 8;

  /** A line that has not moved for this long gives no quote. */
  private static final int STALLED = 1_500;

  private final int[] counts = new int[SLICES];
  private long slice;
  private long movedAt = Long.MIN_VALUE / 2;

  void moved(int count, long now) {
    advance(now);
    counts[Math.floorMod(slice, SLICES)] += count;
    movedAt = count > 0 ? now : movedAt;
  }

  /** The wait behind so many, or {@link Beat#NOT_MOVING}. */
  int quote(long ahead, long now) {
    // Nothing is left to count if the caller read its clock before a long pause.
    if (now - movedAt > STALLED || count(now) == 0) {
      return Beat.NOT_MOVING;
    }
    return (int) Math.min(Integer.MAX_VALUE, ahead * span(now) / count(now));
  }

  /** How many move in so many ms, at this pace. */
  int movedIn(int millis, long now) {
    return (int) (count(now) * millis / span(now));
  }

  private long count(long now) {
    advance(now);
    long sum = 0;
    for (int count : counts) {
      sum += count;
    }
    return sum;
  }

  private static long span(long now) {
    return (SLICES - 1L) * SLICE + Math.floorMod(now, SLICE);
  }

  private void advance(long now) {
    long latest = Math.floorDiv(now, SLICE);
    for (long next = Math.max(slice, latest - SLICES) + 1; next <= latest; next++) {
      counts[Math.floorMod(next, SLICES)] = 0;
    }
    slice = Math.max(slice, latest);
  }
}
