package org.quorate.authority.counting;

import org.quorate.boardclient.reading.BundleRoom;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.escrow.sums.CountSize;
import org.quorate.tlog.Tile;

/**
 * How long an election's ranges are. With many bands, a range's count can be larger than its
 * ballots.
 *
 * @param bytes the most that the count of one range takes
 */
record RangeRoom(int entries, long bytes) {
  /** Four tiles, which is worth a request to a shard. */
  static final int MOST_ENTRIES = 4 * Tile.WIDTH;

  /** In base64, and with the members and the leaves, this much fits in a shard's reply. */
  private static final long MOST_BYTES = 2L * Request.LONGEST_ANSWER / 3;

  static RangeRoom of(Parameters parameters) {
    CountSize size = CountSize.of(parameters);
    int entries = MOST_ENTRIES;
    while (size.ofRange(entries) > MOST_BYTES) {
      entries /= 2;
    }
    return new RangeRoom(entries, size.ofRange(entries));
  }

  /** How many ranges' counts one job may hold at once, with so many copies of each. */
  int fitting(int copies) {
    return BundleRoom.fitting(copies * bytes);
  }
}
