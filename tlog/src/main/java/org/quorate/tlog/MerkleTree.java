package org.quorate.tlog;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An append-only tree that keeps every complete subtree's hash outside the heap, at 72 bytes a
 * leaf. One thread appends; any number may read at the same time, and see a leaf once {@link #size}
 * counts it. Nothing is durable: the owner rebuilds the tree from its own log. Each hash has a
 * checksum, and reading a damaged one throws UncheckedIOException.
 */
public final class MerkleTree implements Tree, AutoCloseable {
  /** 2.25 MiB a chunk: growing stalls the writer briefly, and 42M leaves need 1,282 mappings. */
  private static final int HASHES_PER_CHUNK = 1 << 16;

  private static final int SLOT_BYTES = Hash.SIZE + Integer.BYTES;
  private static final int CHUNK_BYTES = HASHES_PER_CHUNK * SLOT_BYTES;

  private final Arena arena;
  private final @Nullable FileChannel file;
  private volatile MemorySegment[] chunks = {};
  private volatile long size;
  private volatile boolean damaged;

  private MerkleTree(Arena arena, @Nullable FileChannel file) {
    this.arena = arena;
    this.file = file;
  }

  /** An empty tree in native memory, which is freed when the tree is collected. */
  public static MerkleTree inMemory() {
    return new MerkleTree(Arena.ofAuto(), null);
  }

  /** An empty tree mapped on a new file in {@code folder}, which goes when the tree is closed. */
  @SuppressWarnings("MustBeClosedChecker") // The tree owns the arena, and close() closes it.
  public static MerkleTree onScratchFile(Path folder) throws IOException {
    Path path = Files.createTempFile(folder, "tree", ".scratch");
    return new MerkleTree(Arena.ofShared(), FileChannel.open(path, READ, WRITE, DELETE_ON_CLOSE));
  }

  /**
   * Adds a leaf hash.
   *
   * @throws UncheckedIOException if the scratch file cannot grow; the tree is then unchanged
   */
  public void append(Hash leaf) {
    long index = size;
    int merges = Long.numberOfTrailingZeros(~index);
    long slot = slot(0, index);
    if ((slot + merges) / HASHES_PER_CHUNK >= chunks.length) {
      grow();
    }
    Hash hash = leaf;
    store(slot, hash);
    for (int height = 0; height < merges; height++) {
      hash = Merkle.node(load(slot(height, (index >> height) - 1)), hash);
      store(slot + height + 1, hash);
    }
    size = index + 1;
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
    return load(slot(height, index));
  }

  /** Hashes lie in the order in which they are completed, so the file is only ever appended to. */
  private static long slot(int height, long index) {
    long lastLeaf = ((index + 1) << height) - 1;
    return 2 * lastLeaf - Long.bitCount(lastLeaf) + height;
  }

  private Hash load(long slot) {
    byte[] value = new byte[Hash.SIZE];
    MemorySegment.copy(chunk(slot), ValueLayout.JAVA_BYTE, offset(slot), value, 0, Hash.SIZE);
    if (chunk(slot).get(ValueLayout.JAVA_INT_UNALIGNED, offset(slot) + Hash.SIZE)
        != checksum(slot, value)) {
      damaged = true;
      requireWhole();
    }
    return Hash.wrap(value);
  }

  /** Throws UncheckedIOException if any read has met damage. The tree must then be built again. */
  public void requireWhole() {
    if (damaged) {
      throw new UncheckedIOException(
          new IOException(
              "the Merkle tree's scratch file is damaged. A new start builds it again."));
    }
  }

  /** With its place, so that a page which lands elsewhere shows too. */
  private static int checksum(long slot, byte[] hash) {
    CRC32C crc = new CRC32C();
    crc.update(hash);
    return (int) (crc.getValue() + slot);
  }

  private void store(long slot, Hash hash) {
    MemorySegment.copy(
        hash.shared(), 0, chunk(slot), ValueLayout.JAVA_BYTE, offset(slot), Hash.SIZE);
    chunk(slot)
        .set(
            ValueLayout.JAVA_INT_UNALIGNED,
            offset(slot) + Hash.SIZE,
            checksum(slot, hash.shared()));
  }

  private MemorySegment chunk(long slot) {
    return chunks[(int) (slot / HASHES_PER_CHUNK)];
  }

  private static long offset(long slot) {
    return slot % HASHES_PER_CHUNK * SLOT_BYTES;
  }

  private void grow() {
    int count = chunks.length;
    MemorySegment[] grown = Arrays.copyOf(chunks, count + 1);
    grown[count] =
        file == null ? arena.allocate(CHUNK_BYTES) : map(file, (long) count * CHUNK_BYTES);
    chunks = grown;
  }

  private MemorySegment map(FileChannel channel, long position) {
    try {
      // Written before it is mapped: a full disk is then an exception here, not a bus error later.
      ByteBuffer zeros = ByteBuffer.allocate(CHUNK_BYTES);
      while (zeros.hasRemaining()) {
        channel.write(zeros, position + zeros.position());
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, position, CHUNK_BYTES, arena);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot grow the Merkle tree's scratch file: " + e, e);
    }
  }

  /** Unmaps and deletes the scratch file. Later reads throw IllegalStateException. */
  @Override
  public void close() {
    if (file == null || !arena.scope().isAlive()) {
      return;
    }
    arena.close();
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
