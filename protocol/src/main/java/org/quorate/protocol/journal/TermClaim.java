package org.quorate.protocol.journal;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;

/**
 * The registrar's signature on a term. An authority shows it when it refuses an older term, so a
 * liar cannot invent one.
 */
public record TermClaim(long term, byte[] signature) {
  public static TermClaim sign(JournalKey key, long term) {
    return new TermClaim(term, key.sign(Label.JOURNAL_TERM, unsigned(term).bytes()));
  }

  static TermClaim read(ByteReader in) {
    return decode(in.countedBytes(Format.JOURNAL_TERM.typicalBytes()));
  }

  static TermClaim decode(byte[] bytes) {
    return Format.JOURNAL_TERM.read(bytes, in -> new TermClaim(in.u64(), FieldCodec.signature(in)));
  }

  void verify(JournalAuthor author) {
    author.verify(Label.JOURNAL_TERM, unsigned(term).bytes(), signature);
  }

  byte[] encode() {
    return unsigned(term).raw(signature).bytes();
  }

  private static ByteWriter unsigned(long term) {
    return Format.JOURNAL_TERM.writer().u64(term);
  }
}
