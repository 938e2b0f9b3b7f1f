package org.quorate.replica.worker;

import java.io.Closeable;
import java.lang.foreign.Arena;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.entries.LogRule;
import org.quorate.replica.sequencer.BatchHeader;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.Item;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.MerkleTree;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tree;
import org.quorate.tlog.TreeHead;

/**
 * A worker's view of the committed log: the tree, who is where, and which batch holds each entry.
 * It is rebuilt from the sequencer's feed at every start. One thread writes, and any may read.
 */
public final class LogIndex implements Closeable {
  /** From {@link #decidedAt}: the log does not yet say what becomes of an item. */
  public static final long UNDECIDED = -1;

  @SuppressWarnings("MustBeClosedChecker") // close() closes it.
  private final Arena memory = Arena.ofShared();

  private final MerkleTree tree = new MerkleTree(memory);
  private final AtomicIntegerArray positions;
  private final EntrySources sources = new EntrySources(memory);
  private final LogRule rule;

  /** The positions of the entries that are not ballots, by leaf hash. */
  private final Map<Hash, Long> others = new ConcurrentHashMap<>();

  /** The positions of the amendments that activated spares, by roll index. */
  private final Map<Integer, Long> activations = new ConcurrentHashMap<>();

  private final Set<Integer> opened = new ConcurrentSkipListSet<>();
  private volatile long extension = UNDECIDED;
  private volatile long latestRuling;
  private volatile long close = UNDECIDED;
  private volatile @Nullable SignedHead head;

  LogIndex(Manifest manifest) {
    int credentials = manifest.definition().rollSize();
    rule = new LogRule(LogRule.Limits.of(manifest.definition()));
    positions = new AtomicIntegerArray(credentials);
    tree.append(Merkle.leaf(manifest.encode()));
  }

  void append(Feed.Batch batch) {
    sources.append(batch);
    for (Feed.Entry entry : batch.entries()) {
      int position = (int) tree.size();
      tree.append(Hash.of(entry.leafHash()));
      note(entry.item(), position);
    }
  }

  /** For an index that serves only the tree and the entries, and judges nothing. */
  void appendLeaf(Hash leaf, EntrySources.Source source) {
    sources.append(source);
    tree.append(leaf);
  }

  /** The rule hears last, so whatever it says has been decided can be found here. */
  private void note(Item item, int position) {
    LogEvent event = item.event();
    if (item.kind() != Item.Kind.BALLOT) {
      others.put(Hash.of(item.leafHash()), (long) position);
    }
    if (item.kind() != Item.Kind.BALLOT && item.kind() != Item.Kind.OPENING) {
      latestRuling = position;
    }
    switch (event) {
      case LogEvent.Cast(int member) -> positions.set(member, position);
      case LogEvent.Amended(int revoke, int activate) -> {
        if (activate != Amendment.NONE) {
          activations.put(activate, (long) position);
        }
        if (revoke != Amendment.NONE) {
          positions.set(revoke, position);
        }
      }
      case LogEvent.Extended _ -> extension = position;
      case LogEvent.Closed _, LogEvent.ClosedAtDeadline _, LogEvent.ClosedByOrder _ ->
          close = position;
      case LogEvent.Opened opening -> opened.add(opening.authority());
    }
    rule.append(event);
  }

  /** Whether the item could come next in this log. */
  LogRule.Fit fit(Item item) {
    return rule.fitNew(item.event());
  }

  /** Whether only the limit on revocations keeps the item out. */
  boolean isOverLimit(Item item) {
    return fit(item).never() && !rule.fit(item.event()).never();
  }

  public boolean extendsHead(TreeHead other) {
    return other.size() <= tree.size() && tree.root(other.size()).equals(other.root());
  }

  CredentialStates states() {
    synchronized (rule) {
      return new CredentialStates(
          close != UNDECIDED, rule.voted(), rule.revoked(), rule.activated());
    }
  }

  Amendment.Counts amendments() {
    return rule.amendments();
  }

  /** The closing time that the log has now. */
  public Instant deadline() {
    return rule.deadline();
  }

  /** The position of the latest extension, or {@link #UNDECIDED}. */
  long extensionPosition() {
    return extension;
  }

  /** The position of the amendment that activated this spare, or {@link #UNDECIDED}. */
  long activationOf(int spare) {
    return activations.getOrDefault(spare, UNDECIDED);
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

  /** The position of the latest amendment, extension or close, or else the manifest's. */
  long latestRuling() {
    return latestRuling;
  }

  public long closePosition() {
    return close;
  }

  /** Whether the log holds her ballot or her revocation. */
  boolean hasEntryFor(int member) {
    return positions.get(member) > 0;
  }

  /** The position of her ballot or revocation, else of the close, else {@link #UNDECIDED}. */
  long decidedAt(int member) {
    long closedAt = close; // read first: every ballot was indexed before it was set
    int position = positions.get(member);
    return position > 0 ? position : closedAt;
  }

  /**
   * The position of the item itself. If the log keeps it out for good, then for a ballot that of
   * the entry that does, and for any other item 0.
   */
  long decidedAt(Item item) {
    if (item.kind() == Item.Kind.BALLOT) {
      return item.key() < positions.length() ? decidedAt(item.key()) : 0;
    }
    return fit(item).never() ? others.getOrDefault(Hash.of(item.leafHash()), 0L) : UNDECIDED;
  }

  boolean decided(Item item) {
    return decidedAt(item) != UNDECIDED;
  }

  /**
   * The position below which the entries that this batch brought lie: 0 if it brought none, and the
   * greatest long while the log may yet take one from it.
   */
  long neededBelow(BatchHeader batch) {
    long[] decided = batch.items().stream().mapToLong(this::decidedAt).sorted().toArray();
    if (decided[0] == UNDECIDED) {
      return Long.MAX_VALUE;
    }
    for (int i = decided.length - 1; i >= 0 && decided[i] > 0; i--) {
      boolean repeat = i + 1 < decided.length && decided[i] == decided[i + 1];
      if (!repeat && sources.at(decided[i]).digest().equals(batch.digest())) {
        return decided[i] + 1;
      }
    }
    return 0;
  }

  boolean holds(long position, Item item) {
    return tree.leaf(position).equals(Hash.of(item.leafHash()));
  }

  long ballots() {
    return rule.ballots();
  }

  List<Integer> authoritiesOpened() {
    return List.copyOf(opened);
  }

  EntrySources sources() {
    return sources;
  }

  @Override
  public void close() {
    memory.close();
  }
}
