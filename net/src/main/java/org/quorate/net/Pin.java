package org.quorate.net;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PublicKey;
import java.util.HexFormat;

/** Names a TLS key: the SHA-256 hash of its SubjectPublicKeyInfo, in lower-case hex. */
public record Pin(String hex) {
  public static final int BYTES = 32;

  public Pin {
    if (hex.length() != 2 * BYTES) {
      throw new IllegalArgumentException("a TLS pin has " + BYTES + " bytes");
    }
  }

  public static Pin of(byte[] hash) {
    return new Pin(HexFormat.of().formatHex(hash));
  }

  static Pin of(PublicKey key) {
    try {
      return of(MessageDigest.getInstance("SHA-256").digest(key.getEncoded()));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  public byte[] bytes() {
    return HexFormat.of().parseHex(hex);
  }
}
