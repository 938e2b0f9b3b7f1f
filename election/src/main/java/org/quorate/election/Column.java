package org.quorate.election;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

/**
 * The roll or a standby table, with its Merkle tree. Thread-safe.
 *
 * <p>Memory holds the tree above blocks of 64 members, about a byte a member. A block is hashed
 * again before its first use and for every path, so an entry is returned only if {@link #root}
 * covers it, wherever the blocks' hashes came from.
 */
public final class Column {
  private static final int BLOCK_MEMBERS = 64;
  private static final int BLOCKS_PER_CHUNK = 256;

  private final ColumnFile file;
  private final Levels upper;

  /** Read and set without a lock: a stale false costs one more check. */
  private final boolean[] checked;

  Column(ColumnFile file, byte[] blockHashes) {
    this.file = file;
    this.upper = new Levels(blockHashes);
    this.checked = new boolean[blocks(file)];
  }

  /** Hashes the whole file, on all cores. */
  static Column hash(ColumnFile file, Progress.Task task) throws IOException {
    byte[] hashes = new byte[blockHashBytes(file)];
    Parallel.forEachChunk(
        blocks(file),
        BLOCKS_PER_CHUNK,
        (from, to) -> {
          for (int block = from; block < to; block++) {
            tree(file, block).root().write(hashes, block * Hash.SIZE);
          }
          task.advance(firstMember(file, to) - firstMember(file, from));
        });
    Column column = new Column(file, hashes);
    Arrays.fill(column.checked, true);
    return column;
  }

  public int size() {
    return file.size();
  }

  public byte[] root() {
    return upper.root().bytes();
  }

  /** A member's 32 bytes. Throws IllegalStateException if the disk has damaged them. */
  public byte[] entry(int member) {
    int block = Objects.checkIndex(member, size()) / BLOCK_MEMBERS;
    if (!checked[block]) {
      checkedTree(block);
    }
    return file.entry(member);
  }

  /** The RFC 6962 inclusion path of a member's entry. */
  public List<byte[]> path(int member) {
    int block = Objects.checkIndex(member, size()) / BLOCK_MEMBERS;
    List<Hash> withinBlock = checkedTree(block).path(member % BLOCK_MEMBERS);
    return Stream.concat(withinBlock.stream(), upper.path(block).stream())
        .map(Hash::bytes)
        .toList();
  }

  /** Checks every block now, so that no later lookup waits for the disk or for that check. */
  public void checkAll() {
    for (int member = 0; member < size(); member += BLOCK_MEMBERS) {
      var _ = entry(member);
    }
  }

  ColumnFile file() {
    return file;
  }

  byte[] blockHashes() {
    return upper.bottom();
  }

  static int blockHashBytes(ColumnFile file) {
    return blocks(file) * Hash.SIZE;
  }

  private Levels checkedTree(int block) {
    Levels tree = tree(file, block);
    boolean intact = tree.root().equals(upper.leaf(block));
    checked[block] = intact;
    if (!intact) {
      throw new IllegalStateException(
          "%s is damaged near member %d. Copy it again, and restart."
              .formatted(file.path(), firstMember(file, block)));
    }
    return tree;
  }

  private static Levels tree(ColumnFile file, int block) {
    int first = firstMember(file, block);
    int count = firstMember(file, block + 1) - first;
    byte[] leaves = new byte[count * Hash.SIZE];
    for (int i = 0; i < count; i++) {
      Merkle.leaf(file.entry(first + i)).write(leaves, i * Hash.SIZE);
    }
    return new Levels(leaves);
  }

  private static int firstMember(ColumnFile file, int block) {
    return (int) Math.min(file.size(), (long) block * BLOCK_MEMBERS);
  }

  private static int blocks(ColumnFile file) {
    return Math.ceilDiv(file.size(), BLOCK_MEMBERS);
  }
}
