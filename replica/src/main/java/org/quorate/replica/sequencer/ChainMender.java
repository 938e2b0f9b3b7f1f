package org.quorate.replica.sequencer;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.CopyMerger;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Vote;

/**
 * Gets back certified blocks that are whole on no replica, from what is left of them on each. The
 * records of a chain differ between replicas, but the blocks inside them do not. It works back from
 * a block that a finalization vouches for, since each block names its parent's hash. Thread-safe.
 */
final class ChainMender {
  /** A block is found by its round alone, so a few other places may look like its start. */
  static final int MAX_COPIES = 2;

  private static final int OWN = 0;

  /**
   * The runs of bytes in this replica's chain and journal that were in no whole record at the
   * start.
   */
  private final List<byte[]> remains;

  private final Map<BlockId, Block> mended = new HashMap<>();
  private final Map<Integer, List<byte[]>> copiesByReplica = new TreeMap<>();
  private @Nullable BlockId wanted;

  /** The block that consensus last lacked, and the same if anything is left of it here. */
  private @Nullable BlockId absent;

  private @Nullable BlockId uncommitted;

  ChainMender(List<byte[]> remains) {
    this.remains = new CopyOnWriteArrayList<>(remains);
  }

  void addRemains(List<byte[]> more) {
    remains.addAll(more);
  }

  /** All that looks like a finalization in the remains. No signature has been checked. */
  List<QuorumCertificate> finalizations() {
    // A commit ends with a flag, and then the statement of its finalization.
    byte kind = Vote.statement(Vote.Kind.FINALIZE, BlockId.GENESIS)[0];
    List<QuorumCertificate> found = new ArrayList<>();
    for (byte[] bytes : remains) {
      for (int at = 1; at < bytes.length; at++) {
        if (bytes[at - 1] == 1 && bytes[at] == kind) {
          finalizationAt(bytes, at).ifPresent(found::add);
        }
      }
    }
    return found;
  }

  private static Optional<QuorumCertificate> finalizationAt(byte[] bytes, int at) {
    byte[] enough = Arrays.copyOfRange(bytes, at, at + QuorumCertificate.MAX_BYTES);
    try {
      return Optional.of(QuorumCertificate.read(new ByteReader(enough)));
    } catch (IllegalArgumentException somethingElse) {
      return Optional.empty();
    }
  }

  /** What may be left here of a round's block. Each copy may run on past the block's end. */
  List<byte[]> copiesOf(long round) {
    List<byte[]> copies = new ArrayList<>();
    for (byte[] bytes : remains) {
      ByteBuffer in = ByteBuffer.wrap(bytes);
      for (int at = 0; at + 2 * Long.BYTES <= bytes.length && copies.size() < MAX_COPIES; at++) {
        // A block begins with its round, and then its parent's.
        if (in.getLong(at) == round
            && Long.compareUnsigned(in.getLong(at + Long.BYTES), round) < 0) {
          copies.add(Arrays.copyOfRange(bytes, at, Math.min(bytes.length, at + Block.MAX_BYTES)));
        }
      }
    }
    return copies;
  }

  /**
   * Returns the blocks after the committed one, up to the tip. If one of them is not mended yet, it
   * becomes the {@link #wanted} one, and the list is empty.
   */
  synchronized List<Block> between(BlockId committed, BlockId tip) {
    if (uncommitted != null && uncommitted.round() <= committed.round()) {
      uncommitted = null;
    }
    List<Block> newestFirst = new ArrayList<>();
    for (BlockId next = tip; next.round() > committed.round(); ) {
      Block block = mended.get(next);
      if (block == null) {
        want(next);
        return List.of();
      }
      newestFirst.add(block);
      next = block.parent();
    }
    want(mended.containsKey(uncommitted) ? null : uncommitted);
    mended.keySet().removeIf(block -> !block.equals(uncommitted));
    return newestFirst.reversed();
  }

  /** Gives a block that consensus lacks once it is mended. Committed ones are mended first. */
  synchronized @Nullable Block uncommitted(BlockId block) {
    if (!block.equals(absent)) {
      absent = block;
      uncommitted = copiesOf(block.round()).isEmpty() ? null : block;
    }
    return mended.get(block);
  }

  private void want(@Nullable BlockId block) {
    if (block == null || !block.equals(wanted)) {
      copiesByReplica.clear();
    }
    wanted = block;
  }

  synchronized @Nullable BlockId wanted() {
    return wanted;
  }

  /** Takes a peer's copies of the wanted block, in place of any that it sent before. */
  synchronized void offer(int replica, List<byte[]> copies) {
    if (wanted != null) {
      copiesByReplica.put(replica, copies.stream().limit(MAX_COPIES).toList());
    }
  }

  /** Tries the copies that have come. It can take long, so it holds no lock meanwhile. */
  void mend() {
    BlockId id = wanted();
    if (id == null) {
      return;
    }
    offer(OWN, copiesOf(id.round()));
    List<ByteBuffer> copies;
    synchronized (this) {
      copies =
          copiesByReplica.values().stream().flatMap(List::stream).map(ByteBuffer::wrap).toList();
    }
    CopyMerger.ofFramed(copies, Block::lengthAt, bytes -> Block.digestOf(bytes).equals(id.digest()))
        .map(bytes -> ByteReader.whole(bytes, Block::read))
        .ifPresent(this::keep);
  }

  private synchronized void keep(Block block) {
    mended.put(block.id(), block);
  }
}
