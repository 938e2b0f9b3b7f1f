package org.quorate.protocol.entries;

import java.time.Instant;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.encoding.Label;

/** One authority's part of an {@link Extension}. */
public record ExtensionSignature(int authority, Instant deadline, byte[] signature)
    implements AuthoritySignature {

  /** Signing one deadline again gives the same bytes. */
  public static ExtensionSignature sign(
      Manifest manifest, int authority, AuthoritySigner signer, Instant deadline) {
    byte[] signature = signer.signRepeatably(Label.EXTENSION, statement(manifest, deadline));
    return decode(manifest, new ExtensionSignature(authority, deadline, signature).encode());
  }

  /** Reads one, and checks that its authority signed it for this election. */
  public static ExtensionSignature decode(Manifest manifest, byte[] bytes) {
    return Format.EXTENSION_SIGNATURE.read(bytes, in -> read(manifest, FieldCodec.instant(in), in));
  }

  static ExtensionSignature read(Manifest manifest, Instant deadline, ByteReader in) {
    ExtensionSignature read = new ExtensionSignature(in.u8(), deadline, FieldCodec.signature(in));
    Signers.verify(
        manifest, read.authority, Label.EXTENSION, statement(manifest, deadline), read.signature);
    return read;
  }

  @Override
  public byte[] encode() {
    return write(Format.EXTENSION_SIGNATURE.writer().u64(deadline.toEpochMilli())).bytes();
  }

  ByteWriter write(ByteWriter out) {
    return out.u8(authority).raw(signature);
  }

  private static byte[] statement(Manifest manifest, Instant deadline) {
    return manifest.statement(new ByteWriter().u64(deadline.toEpochMilli()).bytes());
  }
}
