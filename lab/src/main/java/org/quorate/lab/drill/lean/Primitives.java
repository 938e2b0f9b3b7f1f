package org.quorate.lab.drill.lean;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.quorate.base.Malformed;

/** One thread's hashes and ciphers, which are dear to look up. */
final class Primitives {
  static final int TAG_BYTES = 16;
  static final int NONCE_BYTES = 12;

  private static final String HMAC = "HmacSHA256";
  private static final String GCM = "AES/GCM/NoPadding";
  private static final ThreadLocal<Primitives> OWN = ThreadLocal.withInitial(Primitives::new);

  final MessageDigest sha256;
  final MessageDigest sha512;
  final MessageDigest sha3Short;
  final MessageDigest sha3Long;
  private final Mac hmac;
  private final Cipher sealing;
  private final Cipher opening;

  private Primitives() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
      sha512 = MessageDigest.getInstance("SHA-512");
      sha3Short = MessageDigest.getInstance("SHA3-256");
      sha3Long = MessageDigest.getInstance("SHA3-512");
      hmac = Mac.getInstance(HMAC);
      sealing = Cipher.getInstance(GCM);
      opening = Cipher.getInstance(GCM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks an algorithm", e);
    }
  }

  static Primitives own() {
    return OWN.get();
  }

  static MessageDigest copy(MessageDigest hash) {
    try {
      return (MessageDigest) hash.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException(e);
    }
  }

  byte[] hmac(byte[] key, byte[] message) {
    try {
      hmac.init(new SecretKeySpec(key, HMAC));
      return hmac.doFinal(message);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Encrypts in place all that follows the first {@code clear} bytes, and fills in the tag. */
  void seal(SecretKeySpec key, byte[] nonce, byte[] bytes, int clear) {
    try {
      sealing.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      sealing.updateAAD(bytes, 0, clear);
      sealing.doFinal(bytes, clear, bytes.length - clear - TAG_BYTES, bytes, clear);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Decrypts the bytes from {@code from} to {@code to}, whose first {@code clear} are signed. */
  byte[] open(SecretKeySpec key, byte[] nonce, byte[] bytes, int from, int clear, int to) {
    try {
      opening.init(Cipher.DECRYPT_MODE, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      opening.updateAAD(bytes, from, clear);
      return opening.doFinal(bytes, from + clear, to - from - clear);
    } catch (GeneralSecurityException e) {
      throw new Malformed("it does not decrypt", e);
    }
  }
}
