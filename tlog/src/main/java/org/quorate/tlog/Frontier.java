package org.quorate.tlog;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.quorate.base.Malformed;

/**
 * The right edge of a Merkle tree: enough to append and to compute the root, in one hash for each
 * set bit of the size. Not thread-safe.
 */
public final class Frontier {
  private static final byte VERSION = 1;
  private static final int HEADER_BYTES = 1 + Long.BYTES;

  /** The roots of the complete subtrees, largest first. */
  private final List<Hash> peaks;

  private long size;

  /** The frontier of the empty tree. */
  public Frontier() {
    this(0, List.of());
  }

  private Frontier(long size, List<Hash> peaks) {
    this.size = size;
    this.peaks = new ArrayList<>(peaks);
  }

  /** The frontier of a tree, from the hashes of its last tile at each level, from level 0 up. */
  public static Frontier ofPartialTiles(List<List<Hash>> partial) {
    Frontier frontier = new Frontier();
    for (List<Hash> hashes : partial.reversed()) {
      frontier.size = frontier.size * Tile.WIDTH + hashes.size();
      for (int from = 0, width; from < hashes.size(); from += width) {
        width = Integer.highestOneBit(hashes.size() - from);
        frontier.peaks.add(Merkle.root(hashes.subList(from, from + width)));
      }
    }
    return frontier;
  }

  public void append(Hash leaf) {
    Hash peak = leaf;
    for (long carry = size; (carry & 1) == 1; carry >>= 1) {
      peak = Merkle.node(peaks.removeLast(), peak);
    }
    peaks.add(peak);
    size++;
  }

  public long size() {
    return size;
  }

  public Hash root() {
    if (peaks.isEmpty()) {
      return Merkle.EMPTY;
    }
    Hash root = peaks.getLast();
    for (int i = peaks.size() - 2; i >= 0; i--) {
      root = Merkle.node(peaks.get(i), root);
    }
    return root;
  }

  public TreeHead head() {
    return new TreeHead(size, root());
  }

  public Frontier copy() {
    return new Frontier(size, peaks);
  }

  /** A version byte, the size as 8 big-endian bytes, and the peaks from the largest. */
  public byte[] encode() {
    return ByteBuffer.allocate(HEADER_BYTES + peaks.size() * Hash.SIZE)
        .put(VERSION)
        .putLong(size)
        .put(Hash.join(peaks))
        .array();
  }

  /** The inverse of {@link #encode}; anything else is an IllegalArgumentException. */
  public static Frontier decode(byte[] bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || in.get() != VERSION) {
      throw new Malformed("not a version 1 frontier");
    }
    Frontier frontier = new Frontier(in.getLong(), List.of());
    if (frontier.size < 0 || in.remaining() != Long.bitCount(frontier.size) * Hash.SIZE) {
      throw new Malformed("the frontier's length does not fit its size");
    }
    while (in.hasRemaining()) {
      frontier.peaks.add(Hash.read(in));
    }
    return frontier;
  }
}
