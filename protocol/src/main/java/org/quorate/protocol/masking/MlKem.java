package org.quorate.protocol.masking;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import javax.crypto.KEM;
import org.quorate.base.ByteWriter;
import org.quorate.group.Entropy;

/** The JDK's ML-KEM-768 (FIPS 203), on raw bytes. An instance is one decapsulation key. */
final class MlKem {
  static final int KEY_BYTES = 1184;
  static final int CIPHERTEXT_BYTES = 1088;

  private static final String NAME = "ML-KEM-768";

  /** What precedes the raw key in its SubjectPublicKeyInfo. */
  private static final byte[] KEY_INFO =
      HexFormat.of().parseHex("308204b2300b0609608648016503040402038204a100");

  private static final KEM SCHEME;
  private static final KeyFactory KEYS;
  private static final SecureRandom SECURE = drawingFrom(Entropy.secure());

  static {
    try {
      SCHEME = KEM.getInstance(NAME);
      KEYS = KeyFactory.getInstance(NAME, KeyFactory.getInstance(NAME).getProvider());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + NAME, e);
    }
  }

  record Encapsulated(byte[] ciphertext, byte[] secret) {}

  private final byte[] publicKey;
  private final KEM.Decapsulator decapsulator;

  /** Draws a key pair. The same generator state gives the same pair. */
  MlKem(RandomGenerator random) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(NAME);
      generator.initialize(NamedParameterSpec.ML_KEM_768, drawingFrom(random));
      KeyPair pair = generator.generateKeyPair();
      byte[] info = pair.getPublic().getEncoded();
      publicKey = Arrays.copyOfRange(info, KEY_INFO.length, info.length);
      decapsulator = SCHEME.newDecapsulator(pair.getPrivate());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot make an " + NAME + " key", e);
    }
  }

  /**
   * Draws a secret for the holder of this key.
   *
   * @throws IllegalArgumentException if the key is not one
   */
  static Encapsulated encapsulate(byte[] publicKey) {
    try {
      var spec = new X509EncodedKeySpec(new ByteWriter().raw(KEY_INFO).raw(publicKey).bytes());
      KEM.Encapsulated made =
          SCHEME.newEncapsulator(KEYS.generatePublic(spec), SECURE).encapsulate();
      return new Encapsulated(made.encapsulation(), made.key().getEncoded());
    } catch (InvalidKeyException | InvalidKeySpecException e) {
      throw new IllegalArgumentException("the ML-KEM key is malformed", e);
    }
  }

  byte[] publicKey() {
    return publicKey;
  }

  /** A ciphertext of the right length always gives a secret; a spoiled one gives a useless one. */
  byte[] decapsulate(byte[] ciphertext) {
    try {
      return decapsulator.decapsulate(ciphertext).getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the ML-KEM ciphertext is malformed", e);
    }
  }

  private static SecureRandom drawingFrom(RandomGenerator random) {
    return new SecureRandom(null, null) {
      @Override
      public void nextBytes(byte[] out) {
        random.nextBytes(out);
      }
    };
  }
}
