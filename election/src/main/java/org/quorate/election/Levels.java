package org.quorate.election;

import java.util.ArrayList;
import java.util.List;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.Tree;

/** A Merkle tree that never grows, as one packed array a level. */
final class Levels implements Tree {
  private final List<byte[]> levels = new ArrayList<>();

  /** The tree above these concatenated hashes. */
  Levels(byte[] bottom) {
    levels.add(bottom);
    for (int height = 0, pairs = (int) size() / 2; pairs > 0; height++, pairs /= 2) {
      byte[] parents = new byte[pairs * Hash.SIZE];
      for (int i = 0; i < pairs; i++) {
        Merkle.node(subtree(height, 2L * i), subtree(height, 2L * i + 1))
            .write(parents, i * Hash.SIZE);
      }
      levels.add(parents);
    }
  }

  @Override
  public long size() {
    return bottom().length / Hash.SIZE;
  }

  @Override
  public Hash subtree(int height, long index) {
    return Hash.read(levels.get(height), (int) index * Hash.SIZE);
  }

  Hash root() {
    return root(size());
  }

  List<Hash> path(int index) {
    return inclusion(index, size());
  }

  /** The concatenated bottom hashes. The caller must not change them. */
  byte[] bottom() {
    return levels.getFirst();
  }
}
