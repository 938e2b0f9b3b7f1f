package org.quorate.sequencer;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Block;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Encoder;
import org.quorate.consensus.History;
import org.quorate.consensus.QuorumCertificate;

/**
 * The committed blocks on disk, and the ledger that follows from them. One record is one commit:
 * its round, the log positions that it filled, which items it kept, its blocks and its
 * finalization. One thread writes; any may call {@link #batches}.
 */
final class ChainStore implements AutoCloseable {
  private static final String NAME = "chain";

  /** One index entry per this many bytes of file: the most that a look-up reads in vain. */
  private static final int INDEX_GAP_BYTES = 64 << 10;

  /** A record, read as far as its blocks. */
  private record Commit(long round, long firstPosition, long endPosition, Decoder rest) {
    static Commit read(byte[] record) {
      Decoder in = new Decoder(record);
      return new Commit(in.u64(), in.u64(), in.u64(), in);
    }

    Body body() {
      return new Body(BitSet.valueOf(rest.bytes(Integer.MAX_VALUE)), History.read(rest));
    }
  }

  private record Body(BitSet kept, History history) {}

  private final Ledger ledger;
  private final RecordLog log;
  private final NavigableMap<Long, Long> offsetByPosition = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, Long> offsetByRoundBefore = new ConcurrentSkipListMap<>();
  private @Nullable QuorumCertificate lastCommit;
  private long indexedOffset = -INDEX_GAP_BYTES;
  private volatile long durableEnd;

  /** Opens the chain and replays it into an empty ledger. */
  ChainStore(Disk disk, String owner, Ledger ledger) {
    this.ledger = ledger;
    log =
        RecordLog.open(
            disk,
            NAME,
            "quorate/chain/1 " + owner,
            (record, offset) -> apply(Commit.read(record).body().history(), offset));
    durableEnd = log.size();
  }

  @Nullable QuorumCertificate lastCommit() {
    return lastCommit;
  }

  /** Applies a commit to the ledger and writes it. It is durable after {@link #sync}. */
  void append(History history) {
    long first = ledger.size();
    BitSet kept = apply(history, log.size());
    Encoder out = new Encoder().u64(history.blocks().getLast().round());
    history.write(out.u64(first).u64(ledger.size()).bytes(kept.toByteArray()));
    log.append(out.toBytes());
  }

  private BitSet apply(History history, long offset) {
    if (offset - indexedOffset >= INDEX_GAP_BYTES) {
      indexedOffset = offset;
      offsetByPosition.put(ledger.size(), offset);
      offsetByRoundBefore.put(lastCommit == null ? 0 : lastCommit.round(), offset);
    }
    lastCommit = history.finalization();
    BitSet kept = new BitSet();
    int index = 0;
    for (Certificate certificate : certificates(history)) {
      for (Item item : certificate.header().items()) {
        kept.set(index++, ledger.offer(item));
      }
    }
    return kept;
  }

  void sync() {
    if (durableEnd < log.size()) {
      log.sync();
      durableEnd = log.size();
    }
  }

  /** Returns the commits that go past a round, oldest first, read as they are needed. */
  Iterator<History> after(long round) {
    RecordLog.Cursor cursor = cursor(offsetByRoundBefore, round, log.size());
    return Stream.generate(() -> cursor.hasNext() ? Commit.read(cursor.next()) : null)
        .takeWhile(Objects::nonNull)
        .filter(commit -> commit.round() > round)
        .map(commit -> commit.body().history())
        .iterator();
  }

  /** Returns the durable entries from one position up to another, grouped by batch. */
  List<Feed.Batch> batches(long from, long to) {
    List<Feed.Batch> batches = new ArrayList<>();
    RecordLog.Cursor cursor = cursor(offsetByPosition, from, durableEnd);
    for (long reached = from; reached < to; ) {
      Commit commit = Commit.read(cursor.next());
      if (commit.endPosition() > reached) {
        collect(commit, from, to, batches);
        reached = commit.endPosition();
      }
    }
    return batches;
  }

  private static void collect(Commit commit, long from, long to, List<Feed.Batch> batches) {
    Body body = commit.body();
    long position = commit.firstPosition();
    int bit = 0;
    for (Certificate certificate : certificates(body.history())) {
      BatchHeader header = certificate.header();
      List<Feed.Entry> entries = new ArrayList<>();
      for (int index = 0; index < header.items().size() && position < to; index++) {
        if (body.kept().get(bit++) && position++ >= from) {
          entries.add(Feed.Entry.of(header.items().get(index), index));
        }
      }
      if (!entries.isEmpty()) {
        batches.add(
            new Feed.Batch(
                header.digest(), header.origin(), header.lane(), certificate.signers(), entries));
      }
    }
  }

  private RecordLog.Cursor cursor(NavigableMap<Long, Long> index, long key, long end) {
    var entry = index.floorEntry(key);
    return log.cursor(entry == null ? end : entry.getValue(), end);
  }

  private static List<Certificate> certificates(History history) {
    List<Certificate> certificates = new ArrayList<>();
    for (Block block : history.blocks()) {
      certificates.addAll(Payload.decode(block.payload()));
    }
    return certificates;
  }

  @Override
  public void close() {
    log.close();
  }
}
