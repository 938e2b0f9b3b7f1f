package org.quorate.authority.counting;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.quorate.client.reading.HeadFile;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * The highest head that a counter has counted up to, and the leaf hashes under it. A board that has
 * lost that log cannot supply the hashes, and without them nobody can prove that its shorter log is
 * a fork. All of it is public. One thread writes, and any may read.
 */
final class LogMemory {
  private static final byte[] MAGIC = "quorate/leaves/1\n".getBytes(US_ASCII);
  private static final int TILE_BYTES = Tile.WIDTH * Hash.SIZE;

  private final Path folder;
  private final Path leaves;
  private final HeadFile head;

  LogMemory(Path folder, String headName, String leavesName, Policy policy) throws IOException {
    this.folder = folder;
    this.leaves = folder.resolve(leavesName);
    write(0, MAGIC);
    this.head = new HeadFile(folder, headName, policy);
  }

  Optional<SignedHead> head() {
    return head.highest();
  }

  /** Whether it has lost the head that it once saved. */
  boolean isDamaged() {
    return head.isDamaged();
  }

  /** Takes the hashes from a position on, of a log that is proven to extend the {@link #head}. */
  void addLeaves(long from, byte[] hashes) throws IOException {
    write(MAGIC.length + from * Hash.SIZE, hashes);
  }

  /** Whether it holds the hashes of a whole tile that has this root. */
  boolean holdsTile(long index, Hash root) {
    try (FileChannel file = FileChannel.open(leaves)) {
      file.position(MAGIC.length + index * TILE_BYTES);
      byte[] hashes = Channels.newInputStream(file).readNBytes(TILE_BYTES);
      return hashes.length == TILE_BYTES && Merkle.root(Hash.split(hashes)).equals(root);
    } catch (IOException unreadable) {
      return false;
    }
  }

  /** Makes a head durable, once every leaf under it has been added. */
  void raise(SignedHead counted) throws IOException {
    if (head.isHigher(counted)) {
      try (FileChannel file = FileChannel.open(leaves, WRITE)) {
        file.force(false);
      }
      head.raise(counted);
    }
  }

  /**
   * Evidence, if one of these heads is no longer than the saved one and is not a prefix of it.
   *
   * @throws IOException also if the leaves are damaged
   */
  Optional<ForkEvidence> conflictWith(List<SignedHead> others) throws IOException {
    SignedHead saved = head().orElse(null);
    if (saved == null) {
      return Optional.empty();
    }
    List<SignedHead> within =
        others.stream()
            .filter(other -> other.size() <= saved.size() && !other.head().equals(saved.head()))
            .toList();
    if (within.isEmpty()) {
      return Optional.empty();
    }
    try (MerkleTree tree = MerkleTree.onScratchFile(folder);
        InputStream in = new BufferedInputStream(Files.newInputStream(leaves))) {
      in.skipNBytes(MAGIC.length);
      byte[] leaf = new byte[Hash.SIZE];
      while (tree.size() < saved.size() && in.readNBytes(leaf, 0, leaf.length) == leaf.length) {
        tree.append(Hash.of(leaf));
      }
      if (tree.size() < saved.size() || !tree.root(saved.size()).equals(saved.root())) {
        throw new IOException(leaves + " does not hold the leaves of the saved head");
      }
      return within.stream()
          .filter(other -> !tree.root(other.size()).equals(other.root()))
          .findFirst()
          .map(other -> ForkEvidence.between(other, saved, tree));
    }
  }

  private void write(long offset, byte[] bytes) throws IOException {
    try (FileChannel file = FileChannel.open(leaves, CREATE, WRITE)) {
      for (ByteBuffer rest = ByteBuffer.wrap(bytes); rest.hasRemaining(); ) {
        file.write(rest, offset + rest.position());
      }
    }
  }
}
