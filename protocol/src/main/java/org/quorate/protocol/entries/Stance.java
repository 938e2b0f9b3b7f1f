package org.quorate.protocol.entries;

import java.time.Instant;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.definition.AuthoritySigner;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Label;

/**
 * An authority's word on whether it waives a later deadline that it has signed. Its {@link
 * CloseSignature} counts only if it waives each. A stance is never logged. Counters store those
 * that follow an operator's hold, so that it outlasts her machine. {@link Stances} signs those
 * under a label of their own, so nothing that the board was told can pass for her word.
 *
 * @param signedAt when its operator last signed that deadline, as far as the signer of this knows
 */
public record Stance(
    int authority, Instant deadline, Instant signedAt, boolean waives, byte[] signature) {
  private static final int VERSION = 1;

  /** One for the board. */
  public static Stance sign(
      Manifest manifest,
      int authority,
      AuthoritySigner signer,
      Instant deadline,
      Instant signedAt,
      boolean waives) {
    return sign(Label.STANCE, manifest, authority, signer, deadline, signedAt, waives);
  }

  static Stance sign(
      Label label,
      Manifest manifest,
      int authority,
      AuthoritySigner signer,
      Instant deadline,
      Instant signedAt,
      boolean waives) {
    byte[] statement =
        new Stance(authority, deadline, signedAt, waives, new byte[0]).statement(manifest);
    return new Stance(authority, deadline, signedAt, waives, signer.sign(label, statement));
  }

  /** Reads one, and checks that its authority signed it for this election's board. */
  public static Stance decode(Manifest manifest, byte[] bytes) {
    return decode(Label.STANCE, manifest, bytes);
  }

  static Stance decode(Label label, Manifest manifest, byte[] bytes) {
    Stance read =
        ByteReader.whole(
            "stance",
            bytes,
            in -> {
              in.version(VERSION);
              return new Stance(
                  in.u8(),
                  FieldCodec.instant(in),
                  FieldCodec.instant(in),
                  in.flag(),
                  FieldCodec.signature(in));
            });
    Signers.verify(manifest, read.authority, label, read.statement(manifest), read.signature);
    return read;
  }

  /** The later of two on one deadline. A waiver follows the signing that it names. */
  public Stance orLater(Stance other) {
    return other.signedAt.isAfter(signedAt) || (other.signedAt.equals(signedAt) && other.waives)
        ? other
        : this;
  }

  public byte[] encode() {
    return fields().raw(signature).bytes();
  }

  private byte[] statement(Manifest manifest) {
    return manifest.statement(fields().bytes());
  }

  private ByteWriter fields() {
    return new ByteWriter()
        .u8(VERSION)
        .u8(authority)
        .u64(deadline.toEpochMilli())
        .u64(signedAt.toEpochMilli())
        .flag(waives);
  }
}
