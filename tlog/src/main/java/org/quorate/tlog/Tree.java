package org.quorate.tlog;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.quorate.base.Malformed;

/**
 * An RFC 6962 tree over any storage of complete subtrees. Roots, proofs and tiles at every past
 * size follow from those, with a number of reads and hashes that is logarithmic in the size.
 * Arguments outside the tree are an IllegalArgumentException.
 */
public interface Tree {
  /** The number of leaves. It never shrinks. */
  long size();

  /** The root over the {@code 2^height} leaves from {@code index * 2^height}, which all exist. */
  Hash subtree(int height, long index);

  default Hash leaf(long index) {
    requireOrder(0, index, size() - 1);
    return subtree(0, index);
  }

  /** The root that the tree had at {@code size} leaves. */
  default Hash root(long size) {
    requireOrder(0, size, size());
    return size == 0 ? Merkle.EMPTY : span(0, size);
  }

  default TreeHead head(long size) {
    return new TreeHead(size, root(size));
  }

  /** The path from leaf {@code index} to the root at {@code size}, lowest sibling first. */
  default List<Hash> inclusion(long index, long size) {
    requireOrder(0, size, size());
    requireOrder(0, index, size - 1);
    List<Hash> path = new ArrayList<>();
    long from = 0;
    long to = size;
    while (to - from > 1) {
      long middle = split(from, to);
      if (index < middle) {
        path.add(span(middle, to));
        to = middle;
      } else {
        path.add(span(from, middle));
        from = middle;
      }
    }
    Collections.reverse(path);
    return path;
  }

  /**
   * Whether a path from leaf {@code index} of a tree with {@code size} leaves, which may be more
   * than this one's, agrees with this tree in every hash whose leaves are all here. The caller has
   * checked the path against its own root.
   */
  default boolean agreesWith(long index, long size, List<Hash> path) {
    long from = 0;
    long to = size;
    for (Hash sibling : path.reversed()) {
      long middle = split(from, to);
      long start = index < middle ? middle : from;
      long end = index < middle ? to : middle;
      if (end <= size() && !span(start, end).equals(sibling)) {
        return false;
      }
      from = index < middle ? from : middle;
      to = index < middle ? middle : to;
    }
    return true;
  }

  /** The proof that the tree at {@code newer} leaves extends the tree at {@code older}. */
  default List<Hash> consistency(long older, long newer) {
    requireOrder(0, newer, size());
    requireOrder(0, older, newer);
    List<Hash> proof = new ArrayList<>();
    if (older == 0) {
      return proof;
    }
    long from = 0;
    long to = newer;
    while (to != older) {
      long middle = split(from, to);
      if (older <= middle) {
        proof.add(span(middle, to));
        to = middle;
      } else {
        proof.add(span(from, middle));
        from = middle;
      }
    }
    if (from > 0) {
      proof.add(span(from, to));
    }
    Collections.reverse(proof);
    return proof;
  }

  /** The bytes of a hash tile. */
  default byte[] tile(Tile tile) {
    if (tile.isEntries()) {
      throw new IllegalArgumentException("a tree holds hashes, not entries");
    }
    requireOrder(0, tile.end(), size());
    byte[] bytes = new byte[tile.width() * Hash.SIZE];
    for (int i = 0; i < tile.width(); i++) {
      subtree(tile.level() * Tile.HEIGHT, tile.index() * Tile.WIDTH + i)
          .write(bytes, i * Hash.SIZE);
    }
    return bytes;
  }

  /** The hash of the tree's node over leaves {@code from} to {@code to}, exclusive. */
  private Hash span(long from, long to) {
    if (Long.bitCount(to - from) == 1) {
      int height = Long.numberOfTrailingZeros(to - from);
      return subtree(height, from >> height);
    }
    long middle = split(from, to);
    return Merkle.node(span(from, middle), span(middle, to));
  }

  private static long split(long from, long to) {
    return from + Long.highestOneBit(to - from - 1);
  }

  private static void requireOrder(long least, long value, long most) {
    if (value < least || value > most) {
      throw new Malformed(
          value + " is outside the tree, which allows " + least + " to " + most + " here");
    }
  }
}
