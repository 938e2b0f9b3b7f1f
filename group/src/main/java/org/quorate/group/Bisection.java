package org.quorate.group;

import java.util.Arrays;

/** Finds the bad items of a batch, given a test that says whether a range has none. */
public final class Bisection {
  private Bisection() {}

  /** A batch check. */
  @FunctionalInterface
  public interface Range {
    /** Says whether every item from {@code from} to {@code to - 1} is good. */
    boolean holds(int from, int to);
  }

  /**
   * Says which of {@code count} items are good. An item is good only if a range with it held. It
   * takes one test if all are good, about 1.5 log2(count) for one bad item, and fewer than 2 count.
   */
  public static boolean[] check(int count, Range test) {
    boolean[] good = new boolean[count];
    if (count > 0) {
      search(test, 0, count, false, good);
    }
    return good;
  }

  /** Marks the good items of a range, and says whether it held as a whole. */
  private static boolean search(Range test, int from, int to, boolean knownBad, boolean[] good) {
    if (!knownBad && test.holds(from, to)) {
      Arrays.fill(good, from, to, true);
      return true;
    }
    if (to - from > 1) {
      int middle = (from + to) >>> 1;
      boolean leftHeld = search(test, from, middle, false, good);
      search(test, middle, to, leftHeld, good);
    }
    return false;
  }
}
