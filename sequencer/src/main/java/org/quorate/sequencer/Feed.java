package org.quorate.sequencer;

import java.util.List;
import org.quorate.consensus.Decoder;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Encoder;
import org.quorate.consensus.Membership;

/**
 * A stretch of the log, committed and durable, as a sequencer tells it to its workers.
 *
 * @param from the position of the first entry
 * @param size the size of the sequencer's whole log
 * @param headSize the size of the latest certified head, or 0 if there is none yet
 * @param head that head's checkpoint note; no bytes if the reader has it already
 * @param ready whether the sequencer has caught up with a quorum since it started
 */
public record Feed(
    long from, List<Batch> batches, long size, long headSize, byte[] head, boolean ready) {
  private static final int VERSION = 1;
  private static final int MAX_NOTE_BYTES = 64 << 10;

  /** Entries that one certificate added: at least one. Its signers hold their bytes. */
  public record Batch(
      Digest digest, int origin, int lane, List<Integer> signers, List<Entry> entries) {
    private void write(Encoder out) {
      out.digest(digest).u8(origin).u16(lane);
      out.list(signers, (signer, to) -> to.u8(signer)).list(entries, Entry::write);
    }

    private static Batch read(Decoder in) {
      return new Batch(
          in.digest(),
          in.u8(),
          in.u16(),
          in.list(Membership.MAX_SIZE, Decoder::u8),
          in.list(BatchHeader.MAX_ITEMS, Entry::read));
    }
  }

  /** One log entry, and its index among the items of its batch header. */
  public record Entry(Item item, int index) {
    static Entry of(Item item, int index) {
      return new Entry(item, index);
    }

    public int key() {
      return item.key();
    }

    public byte[] leafHash() {
      return item.leafHash();
    }

    private void write(Encoder out) {
      item.write(out);
      out.u16(index);
    }

    private static Entry read(Decoder in) {
      return of(Item.read(in), in.u16());
    }
  }

  /** Returns the position after the last entry: where the next feed starts. */
  public long next() {
    return from + batches.stream().mapToLong(batch -> batch.entries().size()).sum();
  }

  public byte[] encode() {
    Encoder out = new Encoder().u8(VERSION).u64(from).list(batches, Batch::write);
    return out.u64(size).u64(headSize).bytes(head).flag(ready).toBytes();
  }

  /** Decodes untrusted bytes, or throws {@link IllegalArgumentException}. */
  public static Feed decode(byte[] bytes) {
    return Decoder.whole(bytes, Feed::read);
  }

  private static Feed read(Decoder in) {
    in.version(VERSION);
    return new Feed(
        in.u64(),
        in.list(FeedServer.MAX_ENTRIES, Batch::read),
        in.u64(),
        in.u64(),
        in.bytes(MAX_NOTE_BYTES),
        in.flag());
  }
}
