package org.quorate.protocol.entries;

import java.time.Instant;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;

/**
 * An operator's hold on the close, as releases 0.4.0 and 0.5.0 stored it. It is read only to
 * migrate their files.
 *
 * @param until that deadline, or {@link #NONE}
 */
public record CloseHold(int authority, Instant givenAt, Instant until, byte[] signature) {
  public static final Instant NONE = Instant.EPOCH;

  public static CloseHold sign(
      Manifest manifest, int authority, AuthoritySigner signer, Instant givenAt, Instant until) {
    byte[] statement = manifest.statement(unsigned(authority, givenAt, until).bytes());
    byte[] signature = signer.signRepeatably(Label.HOLD, statement);
    return decode(manifest, new CloseHold(authority, givenAt, until, signature).encode());
  }

  /** Reads one, and checks that its authority signed it for this election. */
  public static CloseHold decode(Manifest manifest, byte[] bytes) {
    CloseHold read =
        Format.HOLD.read(
            bytes,
            in ->
                new CloseHold(
                    in.u8(),
                    FieldCodec.instant(in),
                    FieldCodec.instant(in),
                    FieldCodec.signature(in)));
    byte[] statement =
        manifest.statement(unsigned(read.authority, read.givenAt, read.until).bytes());
    Signers.verify(manifest, read.authority, Label.HOLD, statement, read.signature);
    return read;
  }

  public byte[] encode() {
    return unsigned(authority, givenAt, until).raw(signature).bytes();
  }

  private static ByteWriter unsigned(int authority, Instant givenAt, Instant until) {
    return Format.HOLD.writer().u8(authority).u64(givenAt.toEpochMilli()).u64(until.toEpochMilli());
  }
}
