package org.quorate.replica.worker;

import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.Tile;

/**
 * How many bundles each of a worker's jobs may hold at once. A bundle has from some kilobytes to 16
 * MB, by the election, and each job gets an eighth of the heap.
 */
record BundleRoom(int bundles) {
  private static final int SHARES = 8;

  /** As it was read, as entries, and as it is written. */
  private static final int COPIES = 3;

  static BundleRoom of(Manifest manifest) {
    long each = (long) COPIES * Tile.WIDTH * manifest.parameters().maxBallotBytes();
    long share = Runtime.getRuntime().maxMemory() / SHARES;
    return new BundleRoom(Math.clamp(share / each, 1, Integer.MAX_VALUE));
  }

  int atMost(int wanted) {
    return Math.min(bundles, wanted);
  }
}
