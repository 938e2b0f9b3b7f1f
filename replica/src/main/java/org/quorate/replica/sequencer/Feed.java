package org.quorate.replica.sequencer;

import java.util.List;
import java.util.function.BiConsumer;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.consensus.Digest;

/**
 * A stretch of the log, committed and durable, as a sequencer tells it to its workers.
 *
 * @param from the position of the first entry
 * @param size the size of the sequencer's whole log
 * @param headSize the size of the latest certified head, or 0 if there is none yet
 * @param head that head's checkpoint note; no bytes if the reader has it already
 * @param ready whether the sequencer has caught up with a quorum since it started
 * @param syncMs how long a sync takes at the slowest replica that a quorum needs, or 0 if quick
 */
public record Feed(
    long from,
    List<Batch> batches,
    long size,
    long headSize,
    byte[] head,
    boolean ready,
    int syncMs) {
  private static final int VERSION = 2;
  private static final int MAX_NOTE_BYTES = 64 << 10;

  /**
   * Entries that one batch added: at least one.
   *
   * @param isVouched whether it is among the sequencer's {@link VouchedBatches}. Only a feed says
   *     so
   */
  public record Batch(Digest digest, int origin, int lane, List<Entry> entries, boolean isVouched) {
    /** Added to the origin's number. */
    private static final int VOUCHED = 0x80;

    public Batch(Digest digest, int origin, int lane, List<Entry> entries) {
      this(digest, origin, lane, entries, false);
    }

    Batch vouched(boolean flag) {
      return new Batch(digest, origin, lane, entries, flag);
    }

    Batch slice(int from, int to) {
      return to - from == entries.size()
          ? this
          : new Batch(digest, origin, lane, entries.subList(from, to), isVouched);
    }

    void write(ByteWriter out) {
      out.raw(digest.bytes()).u8(origin + (isVouched ? VOUCHED : 0));
      out.u16(lane).countedList(entries, Entry::write);
    }

    static Batch read(ByteReader in) {
      Digest digest = Digest.of(in.bytes32());
      int origin = in.u8();
      return new Batch(
          digest,
          origin % VOUCHED,
          in.u16(),
          in.countedList(BatchHeader.MAX_ITEMS, Entry::read),
          origin >= VOUCHED);
    }
  }

  /** One log entry, and its index among the items of its batch header. */
  public record Entry(Item item, int index) {
    public int key() {
      return item.key();
    }

    public byte[] leafHash() {
      return item.leafHash();
    }

    private void write(ByteWriter out) {
      item.write(out);
      out.u16(index);
    }

    private static Entry read(ByteReader in) {
      return new Entry(Item.read(in), in.u16());
    }
  }

  /** Returns the position after the last entry: where the next feed starts. */
  public long next() {
    return from + batches.stream().mapToLong(batch -> batch.entries().size()).sum();
  }

  public byte[] encode() {
    return encode(Batch::write);
  }

  byte[] encode(BiConsumer<Batch, ByteWriter> writeBatch) {
    ByteWriter out = new ByteWriter().u8(VERSION).u64(from).countedList(batches, writeBatch);
    return out.u64(size).u64(headSize).countedBytes(head).flag(ready).u16(syncMs).bytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static Feed decode(byte[] bytes) {
    return ByteReader.whole(bytes, Feed::read);
  }

  private static Feed read(ByteReader in) {
    in.version(VERSION);
    return new Feed(
        in.u64(),
        in.countedList(FeedServer.MAX_ENTRIES, Batch::read),
        in.u64(),
        in.u64(),
        in.countedBytes(MAX_NOTE_BYTES),
        in.flag(),
        in.u16());
  }
}
