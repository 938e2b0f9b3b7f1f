package org.quorate.authority.counting;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.quorate.base.InPlace;
import org.quorate.boardclient.reading.HeadFile;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Frontier;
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
  private static final int LEAVES_PER_SCRUB = 1 << 15;

  private final Path leaves;
  private final HeadFile head;

  /** The head that {@link #scrub} is checking the leaves against, and how far it has come. */
  private @Nullable SignedHead scrubbing;

  private Frontier scrubbed = new Frontier();
  private boolean leavesAreDamaged;

  LogMemory(Path folder, String headName, String leavesName, Policy policy) throws IOException {
    this.leaves = folder.resolve(leavesName);
    addLeaves(0, new byte[0]);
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
    if (from == 0) {
      write(0, MAGIC);
    }
    write(MAGIC.length + from * Hash.SIZE, hashes);
  }

  /** Whether it holds the hashes of a whole tile that has this root. */
  boolean holdsTile(long index, Hash root) {
    return read(index * Tile.WIDTH, Tile.WIDTH).map(Merkle::root).equals(Optional.of(root));
  }

  private Optional<List<Hash>> read(long from, int count) {
    try (FileChannel file = FileChannel.open(leaves)) {
      file.position(MAGIC.length + from * Hash.SIZE);
      byte[] hashes = Channels.newInputStream(file).readNBytes(count * Hash.SIZE);
      return Optional.of(hashes).filter(all -> all.length == count * Hash.SIZE).map(Hash::split);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  /** Mends the head's file, and checks the next few leaves. For the thread that writes. */
  void scrub() throws IOException {
    head.scrub();
    SignedHead saved = scrubbing != null ? scrubbing : head().orElse(null);
    if (saved == null) {
      return;
    }
    var next =
        read(scrubbed.size(), (int) Math.min(LEAVES_PER_SCRUB, saved.size() - scrubbed.size()));
    next.ifPresent(hashes -> hashes.forEach(scrubbed::append));
    scrubbing = saved;
    if (next.isEmpty() || scrubbed.size() == saved.size()) {
      leavesAreDamaged = !scrubbed.head().equals(saved.head());
      scrubbing = null;
      scrubbed = new Frontier();
    }
  }

  /** Whether a scrub has found the leaves damaged since the last call. For the same thread. */
  boolean takeDamage() {
    boolean found = leavesAreDamaged;
    leavesAreDamaged = false;
    return found;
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
    try (Arena memory = Arena.ofConfined();
        InputStream in = new BufferedInputStream(Files.newInputStream(leaves))) {
      MerkleTree tree = new MerkleTree(memory);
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
    InPlace.change(leaves, file -> InPlace.write(file, offset, bytes));
  }
}
