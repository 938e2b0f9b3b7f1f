package org.quorate.protocol.masking;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import javax.crypto.KEM;
import org.quorate.base.Malformed;
import org.quorate.group.Entropy;

/** The JDK's ML-KEM-768 (FIPS 203), on raw bytes. An instance is one decapsulation key. */
final class MlKem {
  static final int KEY_BYTES = 1184;
  static final int CIPHERTEXT_BYTES = 1088;

  private static final String NAME = "ML-KEM-768";

  private static final KEM SCHEME;
  private static final SecureRandom SECURE = drawingFrom(Entropy.secure());

  static {
    try {
      SCHEME = KEM.getInstance(NAME);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + NAME, e);
    }
  }

  record Encapsulated(byte[] ciphertext, byte[] secret) {}

  /** The JDK checks such a key like any other, and has no X.509 to parse and encode again. */
  private record RawKey(byte[] getEncoded) implements PublicKey {
    @Override
    public String getAlgorithm() {
      return NAME;
    }

    @Override
    public String getFormat() {
      return "RAW";
    }
  }

  private final byte[] publicKey;
  private final KEM.Decapsulator decapsulator;

  /** Draws a key pair. The same generator state gives the same pair. */
  MlKem(RandomGenerator random) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(NAME);
      generator.initialize(NamedParameterSpec.ML_KEM_768, drawingFrom(random));
      KeyPair pair = generator.generateKeyPair();
      byte[] info = pair.getPublic().getEncoded();
      publicKey = Arrays.copyOfRange(info, info.length - KEY_BYTES, info.length);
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
      KEM.Encapsulated made = SCHEME.newEncapsulator(new RawKey(publicKey), SECURE).encapsulate();
      return new Encapsulated(made.encapsulation(), made.key().getEncoded());
    } catch (InvalidKeyException e) {
      throw new Malformed("the ML-KEM key is malformed", e);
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
      throw new Malformed("the ML-KEM ciphertext is malformed", e);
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
