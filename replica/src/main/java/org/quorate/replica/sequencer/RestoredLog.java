package org.quorate.replica.sequencer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.quorate.base.FolderDisk;
import org.quorate.base.FolderStamp;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Digest;
import org.quorate.protocol.entries.LogRule;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * Writes a sequencer's folder from a copy of the log, with no blocks. Replicas that are given the
 * same entries write the same {@link Stretch}es, and go on from the same made-up block.
 *
 * <p>That block's round grows with the log and the era, and must be above any that the board
 * reached before. Acks are bound to it too, so no earlier vote or certificate means anything.
 */
public final class RestoredLog implements AutoCloseable {
  public static final int MAX_ERA = 1_000_000;

  /** Rounds that a board may take between two restores, for each entry or era that it adds. */
  private static final int ROUND_BITS = 24;

  /** Puts the first restore's round above 2^40, which is centuries of rounds. */
  private static final int FIRST_ERA = 1 << 16;

  private final Ledger ledger;
  private final StretchFile file;
  private final Path folder;
  private final int era;
  private final List<Feed.Batch> open = new ArrayList<>();
  private long openStart = 1;
  private int number;

  public RestoredLog(Path folder, Hash manifestLeaf, LogRule.Limits limits, int self, int era)
      throws IOException {
    this.folder = folder;
    this.era = era;
    ledger = new Ledger(manifestLeaf, limits);
    file = new StretchFile(new FolderDisk(folder), SequencerCore.owner(manifestLeaf, self));
  }

  /** The round of the block from which a board goes on. */
  public static long round(long size, int era) {
    return (FIRST_ERA + size + era) << ROUND_BITS;
  }

  /** The first era in which a log of this size is restored to a round beyond that one. */
  public static long eraBeyond(long round, long size) {
    return Math.max(0, (round >> ROUND_BITS) + 1 - FIRST_ERA - size);
  }

  /** Whether a restore made this stretch. */
  static boolean made(Stretch stretch) {
    return stretch.last().digest().equals(digest(stretch.tree().root()));
  }

  private static Digest digest(Hash root) {
    return Digest.hash("quorate/restored/1", root.bytes());
  }

  /** Adds the next entries. Throws IllegalArgumentException if the log's rule refuses one. */
  public void add(BatchHeader batch) {
    List<Feed.Entry> entries = new ArrayList<>();
    for (Item item : batch.items()) {
      if (!ledger.offerWithoutLimit(item)) {
        throw new IllegalArgumentException("entry " + ledger.size() + " breaks the log's rule");
      }
      entries.add(new Feed.Entry(item, entries.size()));
    }
    open.add(new Feed.Batch(batch.digest(), batch.origin(), batch.lane(), entries));
    if (ledger.size() - openStart >= Stretch.ENTRIES) {
      endStretch();
    }
  }

  private void endStretch() {
    TreeHead head = ledger.head();
    BlockId last = new BlockId(round(head.size(), era), digest(head.root()));
    file.add(new Stretch(number++, last, ledger.frontier(), open).encode());
    open.clear();
    openStart = head.size();
  }

  /**
   * Makes it durable, stamps the folder so that a copy of it shows, and returns the head of all
   * that was added.
   */
  public TreeHead finish() throws IOException {
    if (number == 0 || !open.isEmpty()) {
      endStretch();
    }
    file.sync();
    new FolderStamp(folder).renew(ledger.size());
    return ledger.head();
  }

  @Override
  public void close() {
    file.close();
  }
}
