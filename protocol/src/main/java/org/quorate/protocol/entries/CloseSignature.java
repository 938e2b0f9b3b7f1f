package org.quorate.protocol.entries;

import java.time.Instant;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;
import org.quorate.tlog.TreeHead;

/**
 * One authority's part of a scheduled {@link Close}: it has seen a quorum of the board past this
 * deadline. It counts only in a log that extends the head.
 */
public record CloseSignature(int authority, Instant deadline, TreeHead head, byte[] signature)
    implements AuthoritySignature {

  public static CloseSignature sign(
      Manifest manifest, int authority, AuthoritySigner signer, Instant deadline, TreeHead head) {
    byte[] statement = statement(manifest, deadline, head);
    return new CloseSignature(authority, deadline, head, signer.sign(Label.DEADLINE, statement));
  }

  /** Reads one, and checks that its authority signed it for this election. */
  public static CloseSignature decode(Manifest manifest, byte[] bytes) {
    return Format.CLOSE_SIGNATURE.read(bytes, in -> read(manifest, FieldCodec.instant(in), in));
  }

  static CloseSignature read(Manifest manifest, Instant deadline, ByteReader in) {
    CloseSignature read =
        new CloseSignature(in.u8(), deadline, FieldCodec.head(in), FieldCodec.signature(in));
    byte[] statement = statement(manifest, deadline, read.head);
    Signers.verify(manifest, read.authority, Label.DEADLINE, statement, read.signature);
    return read;
  }

  @Override
  public byte[] encode() {
    return write(Format.CLOSE_SIGNATURE.writer().u64(deadline.toEpochMilli())).bytes();
  }

  ByteWriter write(ByteWriter out) {
    return out.u8(authority).raw(FieldCodec.encode(head)).raw(signature);
  }

  /** What an authority or the officer signs, each under a label of its own. */
  static byte[] statement(Manifest manifest, Instant time, TreeHead head) {
    return manifest.statement(
        new ByteWriter().u64(time.toEpochMilli()).raw(FieldCodec.encode(head)).bytes());
  }
}
