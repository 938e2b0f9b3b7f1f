package org.quorate.tlog;

import java.security.SecureRandom;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.quorate.base.Malformed;

/** A secret Ed25519 key. It never prints. */
public final class Ed25519SecretKey {
  private final byte[] seed;
  private final Ed25519PublicKey verifyingKey;

  private Ed25519SecretKey(byte[] seed) {
    this.seed = seed;
    byte[] encoded = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(seed, 0, encoded, 0);
    this.verifyingKey = Ed25519PublicKey.of(encoded);
  }

  public static Ed25519SecretKey generate() {
    byte[] seed = new byte[Ed25519.SECRET_KEY_SIZE];
    new SecureRandom().nextBytes(seed);
    return new Ed25519SecretKey(seed);
  }

  /** The key for the 32-byte private key of RFC 8032. */
  public static Ed25519SecretKey fromSeed(byte[] seed) {
    if (seed.length != Ed25519.SECRET_KEY_SIZE) {
      throw new Malformed("an Ed25519 seed has 32 bytes, not " + seed.length);
    }
    return new Ed25519SecretKey(seed.clone());
  }

  /** The secret itself, for the key file only. */
  public byte[] exportSeed() {
    return seed.clone();
  }

  public Ed25519PublicKey verifyingKey() {
    return verifyingKey;
  }

  byte[] sign(byte[] message) {
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    Ed25519.sign(seed, 0, verifyingKey.bytes(), 0, message, 0, message.length, signature, 0);
    return signature;
  }

  @Override
  public String toString() {
    return "SigningKey[secret]";
  }
}
