package org.quorate.board;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Digest;
import org.quorate.protocol.Manifest;
import org.quorate.sequencer.Feed;
import org.quorate.sequencer.Item;
import org.quorate.sequencer.Sequencer;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tree;

/**
 * A worker's view of the committed log: the tree, who is where, and which batch holds each entry.
 * It is rebuilt from the sequencer's feed at every start. One thread writes, and any may read.
 */
final class LogIndex implements Closeable {
  /** From {@link #decidedAt}: the log does not yet say what becomes of an item. */
  static final long UNDECIDED = -1;

  /** A committed batch, and the position of the first entry that it gave to the log. */
  record Source(Digest digest, int origin, int lane, long start) {}

  private record Opened(int authority, long position) {}

  private final MerkleTree tree;
  private final AtomicIntegerArray positions;
  private final char[] placeInBatch;
  private final List<Source> sources = new ArrayList<>();
  private final List<Opened> openings = new CopyOnWriteArrayList<>();
  private volatile long close = UNDECIDED;
  private volatile @Nullable SignedHead head;

  LogIndex(Manifest manifest, Path scratch) throws IOException {
    int members = manifest.definition().members();
    int authorities = manifest.definition().authorities().size();
    positions = new AtomicIntegerArray(members);
    placeInBatch = new char[members + 2 + Sequencer.MAX_OPENINGS_PER_AUTHORITY * authorities];
    tree = MerkleTree.onScratchFile(scratch);
    tree.append(Merkle.leaf(manifest.encode()));
  }

  void append(Feed.Batch batch) {
    synchronized (sources) {
      sources.add(new Source(batch.digest(), batch.origin(), batch.lane(), tree.size()));
    }
    for (Feed.Entry entry : batch.entries()) {
      int position = (int) tree.size();
      placeInBatch[position] = (char) entry.index();
      tree.append(Hash.of(entry.leafHash()));
      switch (entry.kind()) {
        case BALLOT -> positions.set(entry.key(), position);
        case CLOSE -> close = position;
        case OPENING -> openings.add(new Opened(entry.key(), position));
      }
    }
  }

  /** Serves this head from now on. Throws if it is not a head of this tree. */
  void certify(SignedHead certified) {
    if (!tree.root(certified.size()).equals(certified.root())) {
      throw new IllegalStateException(
          "the certified head of size "
              + certified.size()
              + " is not of the history that this worker holds");
    }
    head = certified;
  }

  Tree tree() {
    return tree;
  }

  @Nullable SignedHead head() {
    return head;
  }

  /** The receipt for a position, once a certified head covers it. */
  byte @Nullable [] receipt(long position) {
    SignedHead under = head;
    return under == null || position < 0 || position >= under.size()
        ? null
        : new Receipt(position, tree.inclusion(position, under.size()), under).encode();
  }

  long closePosition() {
    return close;
  }

  /** The position of the member's ballot, else of the close entry, else {@link #UNDECIDED}. */
  long decidedAt(int member) {
    long closedAt = close; // read first: every ballot was indexed before it was set
    int position = positions.get(member);
    return position > 0 ? position : closedAt;
  }

  /** The position of the item itself, or of the entry that keeps it out of the log for good. */
  long decidedAt(Item item) {
    return switch (item.kind()) {
      case BALLOT -> decidedAt(item.key());
      case CLOSE -> close;
      case OPENING -> openingDecidedAt(item);
    };
  }

  private long openingDecidedAt(Item item) {
    int count = 0;
    for (Opened opened : openings) {
      if (opened.authority() == item.key()
          && (holds(opened.position(), item) || ++count == Sequencer.MAX_OPENINGS_PER_AUTHORITY)) {
        return opened.position();
      }
    }
    return UNDECIDED;
  }

  boolean decided(Item item) {
    return decidedAt(item) != UNDECIDED;
  }

  boolean holds(long position, Item item) {
    return tree.leaf(position).equals(Hash.of(item.leafHash()));
  }

  long ballots() {
    long size = tree.size();
    return (close == UNDECIDED ? size : close) - 1;
  }

  List<Integer> authoritiesOpened() {
    return openings.stream().map(Opened::authority).distinct().sorted().toList();
  }

  int placeInBatch(long position) {
    return placeInBatch[(int) position];
  }

  int sourceCount() {
    synchronized (sources) {
      return sources.size();
    }
  }

  Source source(int ordinal) {
    synchronized (sources) {
      return sources.get(ordinal);
    }
  }

  /** The batch that holds a position from 1 up. */
  Source sourceOf(long position) {
    synchronized (sources) {
      int low = 0;
      for (int high = sources.size() - 1; low < high; ) {
        int middle = (low + high + 1) >>> 1;
        if (sources.get(middle).start() <= position) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      return sources.get(low);
    }
  }

  @Override
  public void close() throws IOException {
    tree.close();
  }
}
