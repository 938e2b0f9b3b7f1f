package org.quorate.election;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.AwaitingRepair;
import org.quorate.base.Checksum;
import org.quorate.base.Content;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The roll or a standby table, with its Merkle tree. Thread-safe.
 *
 * <p>Memory holds the tree above blocks of 64 members, about a byte a member. A block is hashed
 * before its first use, and compared with a checksum from that moment at every later one. So an
 * entry is returned only if {@link #root} covers it, whenever the disk was damaged.
 */
public final class Column {
  private static final Logger LOG = LoggerFactory.getLogger(Column.class);
  private static final int BLOCK_MEMBERS = 64;
  private static final int BLOCKS_PER_CHUNK = 256;

  /** Where a damaged block lies in the file. */
  public record Damage(int block, long offset, int length) {}

  private final ColumnFile file;
  private final Levels upper;

  /** Odd for a block that has been hashed. Used without a lock: a stale 0 costs one more hash. */
  private final int[] checksums;

  private final Set<Integer> damaged = ConcurrentHashMap.newKeySet();

  /** Good copies of the blocks that could not be written back. */
  private final Map<Integer, byte[]> patches = new ConcurrentHashMap<>();

  Column(ColumnFile file, byte[] blockHashes) {
    this(file, blockHashes, new int[blocks(file)]);
  }

  private Column(ColumnFile file, byte[] blockHashes, int[] checksums) {
    this.file = file;
    this.upper = new Levels(blockHashes);
    this.checksums = checksums;
  }

  /** Hashes the whole file, on all cores. */
  static Column hash(ColumnFile file, Progress.Task task) throws IOException {
    byte[] hashes = new byte[blockHashBytes(file)];
    int[] checksums = new int[blocks(file)];
    Parallel.forEachChunk(
        blocks(file),
        BLOCKS_PER_CHUNK,
        (from, to) -> {
          for (int block = from; block < to; block++) {
            byte[] bytes = read(file, block);
            tree(bytes).root().write(hashes, block * Hash.SIZE);
            checksums[block] = checksum(bytes);
          }
          task.advance(firstMember(file, to) - firstMember(file, from));
        });
    return new Column(file, hashes, checksums);
  }

  public int size() {
    return file.size();
  }

  public byte[] root() {
    return upper.root().bytes();
  }

  /**
   * A member's 32 bytes.
   *
   * @throws AwaitingRepair if the disk has damaged them, until they are {@link #repair}ed
   */
  public byte[] entry(int member) {
    int at = member % BLOCK_MEMBERS * ColumnFile.ENTRY_BYTES;
    return Arrays.copyOfRange(blockOf(member), at, at + ColumnFile.ENTRY_BYTES);
  }

  /** The RFC 6962 inclusion path of a member's entry. */
  public List<byte[]> path(int member) {
    List<Hash> withinBlock = tree(blockOf(member)).path(member % BLOCK_MEMBERS);
    return Stream.concat(withinBlock.stream(), upper.path(member / BLOCK_MEMBERS).stream())
        .map(Hash::bytes)
        .toList();
  }

  /** The whole file as it should be. Reading a damaged part throws {@link AwaitingRepair}. */
  Content content(ColumnFile.Kind kind) {
    return new Content(
        ColumnFile.offset(size()),
        (from, length) -> {
          ByteBuffer out = ByteBuffer.allocate(length);
          while (out.hasRemaining()) {
            long at = from + out.position();
            int member = (int) Math.floorDiv(at - ColumnFile.offset(0), ColumnFile.ENTRY_BYTES);
            byte[] part = member < 0 ? kind.header() : blockOf(member);
            int skip =
                (int) (member < 0 ? at : at - ColumnFile.offset(member - member % BLOCK_MEMBERS));
            out.put(part, skip, Math.min(out.remaining(), part.length - skip));
          }
          return out.array();
        });
  }

  /** Takes up a right file that has come in this one's place, or else writes one from memory. */
  void restoreName(ColumnFile.Kind kind) throws IOException {
    if (!holdsRightFile(kind)) {
      LOG.warn("{} was deleted or replaced, and is written again", file.path());
      ColumnFile.write(
          file.path(),
          kind,
          size(),
          (from, to) -> {
            ByteBuffer out = ByteBuffer.allocate((to - from) * ColumnFile.ENTRY_BYTES);
            for (int member = from; member < to; member += BLOCK_MEMBERS) {
              out.put(blockOf(member));
            }
            return out.array();
          },
          _ -> {});
    }
    file.follow(ColumnFile.map(file.path(), kind, size()));
  }

  private boolean holdsRightFile(ColumnFile.Kind kind) {
    try {
      return Arrays.equals(hash(ColumnFile.map(file.path(), kind, size()), _ -> {}).root(), root());
    } catch (IOException | IllegalArgumentException | InternalError absentOrDamaged) {
      return false;
    }
  }

  /** Brings the file into the page cache, so that no later lookup waits for the disk. */
  public void readAhead() {
    try {
      file.load();
    } catch (InternalError | UncheckedIOException unreadable) {
      // The lookup or the scrub that meets the bad sector reports it.
    }
  }

  /** Checks every block now. */
  public void checkAll() {
    check(0, size());
  }

  /** Reads the entries of these members again, and notes any {@link #damage}. */
  public void check(int from, int to) {
    for (int block = from / BLOCK_MEMBERS; block < Math.ceilDiv(to, BLOCK_MEMBERS); block++) {
      var _ = checked(block);
    }
  }

  /** The blocks that were found damaged and have not been repaired. */
  public List<Damage> damage() {
    return damaged.stream()
        .map(
            block -> {
              long offset = ColumnFile.offset(firstMember(file, block));
              long end = ColumnFile.offset(firstMember(file, block + 1));
              return new Damage(block, offset, (int) (end - offset));
            })
        .toList();
  }

  /**
   * Takes a copy of a damaged block, and writes it back if the file can be written.
   *
   * @throws IllegalArgumentException unless the root covers these very bytes
   */
  public void repair(Damage damage, byte[] copy) {
    if (copy.length != damage.length() || !tree(copy).root().equals(upper.leaf(damage.block()))) {
      throw new IllegalArgumentException("that copy of " + file.path() + " is damaged too");
    }
    patches.put(damage.block(), copy);
    damaged.remove(damage.block());
    try {
      file.overwrite(damage.offset(), copy);
      if (Arrays.equals(read(file, damage.block()), copy)) {
        patches.remove(damage.block());
      }
      LOG.info("repaired {} at byte {}", file.path(), damage.offset());
    } catch (IOException | InternalError e) {
      LOG.warn("repaired {} in memory only, so copy it again: {}", file.path(), e.toString());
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

  private byte[] blockOf(int member) {
    byte[] bytes = checked(Objects.checkIndex(member, size()) / BLOCK_MEMBERS);
    if (bytes == null) {
      throw new AwaitingRepair(
          "%s is damaged near member %d. A node repairs it from the replicas; or copy it again."
              .formatted(file.path(), member));
    }
    return bytes;
  }

  /** A private copy is checked, so that nothing can change between the check and the use. */
  private byte @Nullable [] checked(int block) {
    byte[] patch = patches.isEmpty() ? null : patches.get(block);
    if (patch != null) {
      return patch;
    }
    try {
      byte[] bytes = read(file, block);
      int checksum = checksum(bytes);
      if (checksums[block] == checksum || tree(bytes).root().equals(upper.leaf(block))) {
        checksums[block] = checksum;
        return bytes;
      }
    } catch (InternalError unreadable) {
      // How the JVM reports a bad sector, or a shortened file, under a mapping.
    }
    if (damaged.add(block)) {
      LOG.warn("{} is damaged near member {}", file.path(), firstMember(file, block));
    }
    return null;
  }

  private static byte[] read(ColumnFile file, int block) {
    return file.entries(firstMember(file, block), firstMember(file, block + 1));
  }

  private static int checksum(byte[] bytes) {
    return Checksum.of(bytes) | 1;
  }

  private static Levels tree(byte[] block) {
    int count = block.length / ColumnFile.ENTRY_BYTES;
    byte[] leaves = new byte[count * Hash.SIZE];
    for (int i = 0; i < count; i++) {
      Merkle.leaf(block, i * ColumnFile.ENTRY_BYTES, ColumnFile.ENTRY_BYTES)
          .write(leaves, i * Hash.SIZE);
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
