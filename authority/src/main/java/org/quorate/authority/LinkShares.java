package org.quorate.authority;

import java.util.Arrays;

/**
 * Counts the masks that each sealer has waiting here. Honest sealers all have about as many, so one
 * that has far more than most is flooding. Thread-safe.
 */
final class LinkShares {
  /** What any sealer may have waiting: two full frames, or about 7 ms of work. */
  static final int ALLOWANCE = 100;

  private final int[] waiting;
  private final int faulty;

  /** Up to {@code faulty} sealers may flood together. */
  LinkShares(int authorities, int faulty) {
    this.waiting = new int[authorities];
    this.faulty = faulty;
  }

  /** Counts a frame in, unless its sealer has more than its share. */
  synchronized boolean enter(int sealer, int masks) {
    int after = waiting[sealer - 1] + masks;
    if (after > ALLOWANCE) {
      int[] sorted = waiting.clone();
      Arrays.sort(sorted);
      if (after > ALLOWANCE + 2 * sorted[sorted.length - 1 - faulty]) {
        return false;
      }
    }
    waiting[sealer - 1] = after;
    return true;
  }

  synchronized void leave(int sealer, int masks) {
    waiting[sealer - 1] -= masks;
  }
}
