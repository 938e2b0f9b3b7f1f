package org.quorate.tlog;

import java.util.Arrays;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** A public Ed25519 key of prime order, decoded once. */
public final class VerifyingKey {
  private final byte[] encoded;
  private final Ed25519.PublicPoint point;

  private VerifyingKey(byte[] encoded, Ed25519.PublicPoint point) {
    this.encoded = encoded;
    this.point = point;
  }

  /** Decodes 32 bytes, and refuses a non-canonical or small-order point. */
  public static VerifyingKey of(byte[] bytes) {
    byte[] encoded = bytes.clone();
    Ed25519.PublicPoint point =
        encoded.length == Ed25519.PUBLIC_KEY_SIZE
            ? Ed25519.validatePublicKeyFullExport(encoded, 0)
            : null;
    if (point == null) {
      throw new IllegalArgumentException("not an Ed25519 public key");
    }
    return new VerifyingKey(encoded, point);
  }

  public byte[] bytes() {
    return encoded.clone();
  }

  boolean accepts(byte[] message, byte[] signature) {
    return signature.length == Ed25519.SIGNATURE_SIZE
        && Ed25519.verify(signature, 0, point, message, 0, message.length);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VerifyingKey key && Arrays.equals(encoded, key.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(encoded);
  }
}
