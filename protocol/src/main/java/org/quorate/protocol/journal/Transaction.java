package org.quorate.protocol.journal;

import java.util.Arrays;
import java.util.List;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Require;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.entries.Amendment;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Sha256;

/** One link of a registrar's journal: {@link Contents}, with the lines sealed, under a header. */
public final class Transaction {
  public static final int MAX_BYTES = 1 << 20;

  static final int REFUSAL_BYTES = 9;

  private final TransactionHeader header;
  private final List<byte[]> entries;
  private final List<Amendment> refused;
  private final byte[] sealed;
  private final byte[] encoded;

  private Transaction(ByteReader in, byte[] encoded) {
    this.encoded = encoded;
    header = TransactionHeader.read(in);
    byte[] body = Arrays.copyOfRange(encoded, encoded.length - in.remaining(), encoded.length);
    if (!Hash.of(Sha256.of(body)).equals(header.body())) {
      throw in.malformed("its body is not the one that its header names");
    }
    entries = in.countedList(MAX_BYTES, one -> one.countedBytes(Format.AMENDMENT.typicalBytes()));
    entries.forEach(Amendment::claimed);
    refused =
        in.countedList(MAX_BYTES, one -> new Amendment(one.u32() - 1, one.u32() - 1, one.flag()));
    sealed = in.countedBytes(MAX_BYTES);
  }

  /** Throws IllegalArgumentException unless the contents {@linkplain Contents#fits fit}. */
  public static Transaction sign(
      JournalKey key, long term, long number, Hash previous, Contents contents) {
    Require.that(contents.fits(), "one transaction of the journal holds at most 1 MiB");
    byte[] body =
        new ByteWriter()
            .countedList(contents.entries(), (entry, out) -> out.countedBytes(entry))
            .countedList(
                contents.refused(),
                (one, out) -> out.u32(one.revoke() + 1).u32(one.activate() + 1).flag(one.cancels()))
            .countedBytes(key.seal(contents.lines()))
            .bytes();
    var header = TransactionHeader.sign(key, term, number, previous, Hash.of(Sha256.of(body)));
    return claimed(header.write(Format.JOURNAL_TRANSACTION.writer()).raw(body).bytes());
  }

  /** Reads it without checking its signature. That is enough for one from the reader's own disk. */
  public static Transaction claimed(byte[] bytes) {
    Require.that(bytes.length <= MAX_BYTES, "one transaction of the journal holds at most 1 MiB");
    return Format.JOURNAL_TRANSACTION.read(bytes, in -> new Transaction(in, bytes));
  }

  static List<Transaction> readAll(ByteReader in) {
    return in.countedList(MAX_BYTES, one -> claimed(one.countedBytes(MAX_BYTES)));
  }

  static ByteWriter writeAll(List<Transaction> all, ByteWriter out) {
    return out.countedList(all, (one, to) -> to.countedBytes(one.encoded));
  }

  /** Whether each one is the successor of the one before it. */
  public static boolean areLinked(List<Transaction> chain) {
    for (int i = 1; i < chain.size(); i++) {
      TransactionHeader before = chain.get(i - 1).header;
      TransactionHeader after = chain.get(i).header;
      if (after.number() - 1 != before.number() || !after.previous().equals(before.hash())) {
        return false;
      }
    }
    return true;
  }

  public TransactionHeader header() {
    return header;
  }

  public List<byte[]> entries() {
    return entries;
  }

  public List<Amendment> refused() {
    return refused;
  }

  /** Whether it says nothing, as the one with which a writer begins its term. */
  public boolean isEmpty() {
    return entries.isEmpty() && refused.isEmpty() && sealed.length == 0;
  }

  /** Throws IllegalArgumentException if it was sealed under another secret. */
  public Contents open(JournalKey key) {
    return new Contents(entries, refused, key.unseal(sealed));
  }

  /** Do not modify. */
  public byte[] encode() {
    return encoded;
  }
}
