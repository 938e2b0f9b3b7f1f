package org.quorate.tlog;

import java.lang.foreign.Arena;
import org.quorate.base.OffHeapBytes;

/**
 * An append-only tree outside the heap, at 36 bytes a leaf. One thread appends; any number may read
 * at the same time, and see a leaf once {@link #size} counts it. Nothing is durable: the owner
 * rebuilds the tree from its own log.
 */
public final class MerkleTree implements Tree {
  /** Lower subtrees are hashed when they are read, which costs a path 11 hashes. */
  private static final int KEPT_HEIGHT = 4;

  private final OffHeapBytes leaves;

  /** The subtrees from {@link #KEPT_HEIGHT} up, in the order in which they are completed. */
  private final OffHeapBytes nodes;

  private volatile long size;

  /** An empty tree, which can be read until the arena is closed. */
  public MerkleTree(Arena arena) {
    leaves = new OffHeapBytes(arena);
    nodes = new OffHeapBytes(arena);
  }

  /** An empty tree, whose memory is freed when it is collected. */
  public static MerkleTree inMemory() {
    return new MerkleTree(Arena.ofAuto());
  }

  /** Adds a leaf hash. */
  public void append(Hash leaf) {
    long count = size + 1;
    leaves.append(leaf.shared());
    for (int height = KEPT_HEIGHT; height <= Long.numberOfTrailingZeros(count); height++) {
      nodes.append(ofHalves(height, (count >> height) - 1).shared());
    }
    size = count;
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public Hash subtree(int height, long index) {
    if (height < 0 || height >= Long.SIZE || index < 0 || index >= size >> height) {
      throw new IllegalArgumentException("no complete subtree " + index + " at height " + height);
    }
    return hash(height, index);
  }

  private Hash hash(int height, long index) {
    if (height == 0) {
      return Hash.wrap(leaves.read(index * Hash.SIZE, Hash.SIZE));
    }
    if (height < KEPT_HEIGHT) {
      return ofHalves(height, index);
    }
    int above = height - KEPT_HEIGHT;
    long lastOfLowest = ((index + 1) << above) - 1;
    long slot = 2 * lastOfLowest - Long.bitCount(lastOfLowest) + above;
    return Hash.wrap(nodes.read(slot * Hash.SIZE, Hash.SIZE));
  }

  private Hash ofHalves(int height, long index) {
    return Merkle.node(hash(height - 1, 2 * index), hash(height - 1, 2 * index + 1));
  }
}
