package org.quorate.protocol.masking;

import java.util.function.Function;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Scalar;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;

/** The sealer's reply in step 3: a mismatch, or what the election's version sends otherwise. */
public interface CommitReply {
  /** A residue differed. The session is over, and k lets the voter see who lied. */
  record Mismatch(Scalar k) implements CommitReply {
    @Override
    public byte[] encode() {
      return Format.COMMIT_REPLY.writer().u8(1).raw(k.encode()).bytes();
    }
  }

  /** {@code accepted} reads the fields of a reply that is no mismatch. */
  static CommitReply decode(byte[] bytes, Function<ByteReader, CommitReply> accepted) {
    return Format.COMMIT_REPLY.read(
        bytes, in -> in.flag() ? new Mismatch(FieldCodec.scalar(in)) : accepted.apply(in));
  }

  /** Begins a reply that is no mismatch. */
  static ByteWriter accepted() {
    return Format.COMMIT_REPLY.writer().u8(0);
  }

  byte[] encode();
}
