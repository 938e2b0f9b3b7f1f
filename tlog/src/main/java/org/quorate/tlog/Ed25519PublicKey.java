package org.quorate.tlog;

import java.util.Arrays;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;
import org.quorate.group.Ed25519Verifier;
import org.quorate.group.Ed25519Verifier.SignedBytes;

/** A public Ed25519 key of prime order, decoded once. */
public final class Ed25519PublicKey {
  private final byte[] encoded;
  private final Ed25519Verifier verifier;

  private Ed25519PublicKey(byte[] encoded) {
    this.encoded = encoded;
    this.verifier = new Ed25519Verifier(encoded);
  }

  /** Decodes 32 bytes, and refuses a non-canonical or small-order point. */
  public static Ed25519PublicKey of(byte[] bytes) {
    byte[] encoded = bytes.clone();
    if (encoded.length != Ed25519.PUBLIC_KEY_SIZE || !Ed25519.validatePublicKeyFull(encoded, 0)) {
      throw new Malformed("not an Ed25519 public key");
    }
    return new Ed25519PublicKey(encoded);
  }

  public byte[] bytes() {
    return encoded.clone();
  }

  boolean accepts(byte[] message, byte[] signature) {
    return verifier.accepts(message, signature);
  }

  SignedBytes signed(byte[] message, byte[] signature) {
    return new SignedBytes(verifier, message, signature);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Ed25519PublicKey key && Arrays.equals(encoded, key.encoded);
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
