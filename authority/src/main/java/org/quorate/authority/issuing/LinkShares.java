package org.quorate.authority.issuing;

import java.util.Arrays;
import java.util.List;

/**
 * Counts the masks that each sealer has waiting here. Honest sealers all have about as many, so one
 * that has far more than most is flooding. Thread-safe.
 */
final class LinkShares {
  /** What any sealer may have waiting: about 20 ms of work. */
  static final int ALLOWANCE = 256;

  private final int[] waiting;
  private final int faulty;

  /** Up to {@code faulty} sealers may flood together. */
  LinkShares(int authorities, int faulty) {
    this.waiting = new int[authorities];
    this.faulty = faulty;
  }

  /** Counts a frame in, unless its sealer has more than its share. */
  synchronized boolean enter(int sealer, int masks, List<Integer> silent) {
    int after = waiting[sealer - 1] + masks;
    if (after > ALLOWANCE && after > ALLOWANCE + 2 * usual(silent)) {
      return false;
    }
    waiting[sealer - 1] = after;
    return true;
  }

  /**
   * What an honest sealer has waiting. Silent authorities count among the faulty, or their empty
   * queues would make all who carry their voters look like flooders.
   */
  private int usual(List<Integer> silent) {
    int[] sorted = waiting.clone();
    silent.forEach(j -> sorted[j - 1] = 0);
    Arrays.sort(sorted);
    int flooders = Math.max(Math.min(1, faulty), faulty - silent.size());
    return sorted[sorted.length - 1 - flooders];
  }

  synchronized void leave(int sealer, int masks) {
    waiting[sealer - 1] -= masks;
  }
}
