package org.quorate.protocol.journal;

import java.util.Comparator;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Sha256;

/**
 * The signed part of a {@link Transaction}. It fixes the whole chain up to there.
 *
 * @param number its place in the chain, from 1
 * @param previous the {@link #hash} of the header before it, or {@link #START}
 * @param body the SHA-256 of the rest of the transaction
 */
public record TransactionHeader(
    long term, long number, Hash previous, Hash body, byte[] signature) {
  public static final Hash START = Hash.of(new byte[Hash.SIZE]);

  /** The newest chain holds every transaction that was ever stored by a quorum. */
  public static final Comparator<TransactionHeader> NEWEST_LAST =
      Comparator.comparingLong(TransactionHeader::term)
          .thenComparingLong(TransactionHeader::number);

  static TransactionHeader sign(JournalKey key, long term, long number, Hash previous, Hash body) {
    byte[] signed = new TransactionHeader(term, number, previous, body, new byte[0]).unsigned();
    return new TransactionHeader(
        term, number, previous, body, key.sign(Label.JOURNAL_TRANSACTION, signed));
  }

  static TransactionHeader read(ByteReader in) {
    var header =
        new TransactionHeader(
            in.u64(),
            in.u64(),
            Hash.of(in.bytes32()),
            Hash.of(in.bytes32()),
            FieldCodec.signature(in));
    if (header.number == 0) {
      throw in.malformed("transactions are numbered from 1");
    }
    return header;
  }

  public Hash hash() {
    return Hash.of(Sha256.of(unsigned()));
  }

  void verify(JournalAuthor author) {
    author.verify(Label.JOURNAL_TRANSACTION, unsigned(), signature);
  }

  ByteWriter write(ByteWriter out) {
    return fields(out).raw(signature);
  }

  private byte[] unsigned() {
    return fields(Format.JOURNAL_TRANSACTION.writer()).bytes();
  }

  private ByteWriter fields(ByteWriter out) {
    return out.u64(term).u64(number).raw(previous.bytes()).raw(body.bytes());
  }
}
