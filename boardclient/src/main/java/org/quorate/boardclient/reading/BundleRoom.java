package org.quorate.boardclient.reading;

import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.escrow.sums.CountSize;
import org.quorate.tlog.Tile;

/**
 * How many bundles one job may hold at once, and at least one. A bundle has from some kilobytes to
 * 16 MB, by the election, and each job gets an eighth of the heap.
 */
public record BundleRoom(int bundles) {
  private static final int SHARES = 8;

  /** As it was read, as entries, and as it is written. */
  private static final int COPIES = 3;

  public static BundleRoom of(Manifest manifest) {
    long sums = CountSize.of(manifest.parameters()).ofRange(Tile.WIDTH);
    return new BundleRoom(Math.min(fitting(manifest, COPIES), fitting(sums)));
  }

  /** How many pieces of work, each the size of so many bundles, one job may hold at once. */
  public static int fitting(Manifest manifest, int bundlesEach) {
    return fitting((long) bundlesEach * Tile.WIDTH * manifest.parameters().maxBallotBytes());
  }

  /** The same for pieces of so many bytes. */
  public static int fitting(long each) {
    long share = Runtime.getRuntime().maxMemory() / SHARES;
    return Math.clamp(share / each, 1, Integer.MAX_VALUE);
  }

  public int atMost(int wanted) {
    return Math.min(bundles, wanted);
  }
}
