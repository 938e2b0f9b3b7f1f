package org.quorate.group;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.NamedParameterSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import javax.crypto.KEM;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/**
 * ML-KEM-768 (FIPS 203), on raw bytes. An instance is one decapsulation key. It is the JDK's,
 * except that a busy process encapsulates in {@link VectorKem}, which gives the same bytes.
 */
public final class MlKem {
  public static final int KEY_BYTES = 1184;
  public static final int CIPHERTEXT_BYTES = 1088;

  private static final String NAME = "ML-KEM-768";

  private static final KEM SCHEME;

  private static final int MESSAGE_BYTES = 32;

  /** A lone key would pay for all the lanes. */
  private static final int LEAST_IN_LANES = 2;

  /** Compiling the lanes costs as much as thousands of keys, so a quiet process never does. */
  private static final int KEYS_BEFORE_WARM_UP = 1_000;

  private static final int KEYS_BEFORE_RETRY = 50_000;

  private static final AtomicLong KEYS = new AtomicLong();
  private static volatile @Nullable ThreadLocal<VectorKem> lanes;

  static {
    try {
      SCHEME = KEM.getInstance(NAME);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this JDK lacks " + NAME, e);
    }
  }

  public record Encapsulated(byte[] ciphertext, byte[] secret) {}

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
  public MlKem(RandomGenerator random) {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance(NAME);
      generator.initialize(NamedParameterSpec.ML_KEM_768, filling(random::nextBytes));
      KeyPair pair = generator.generateKeyPair();
      byte[] info = pair.getPublic().getEncoded();
      publicKey = Arrays.copyOfRange(info, info.length - KEY_BYTES, info.length);
      decapsulator = SCHEME.newDecapsulator(pair.getPrivate());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot make an " + NAME + " key", e);
    }
  }

  /** Draws a secret for the holder of each key. It gives null for a key that is not one. */
  public static List<@Nullable Encapsulated> encapsulateAll(List<byte[]> keys) {
    ThreadLocal<VectorKem> ready = lanes;
    if (ready == null && keys.size() >= LEAST_IN_LANES && Group.active() != Backend.SCALAR) {
      long before = KEYS.getAndAdd(keys.size());
      if (before < KEYS_BEFORE_WARM_UP && before + keys.size() >= KEYS_BEFORE_WARM_UP) {
        Thread.ofPlatform().name("group-warm-up").daemon().start(MlKem::warmUp);
      }
    }
    List<byte[]> messages = keys.stream().map(_ -> Entropy.bytes(MESSAGE_BYTES)).toList();
    return encapsulateAll(ready == null ? null : ready.get(), keys, messages);
  }

  /** A small, cold machine's compiler may have too long a queue, so it tries again later. */
  private static void warmUp() {
    if (VectorBackend.compile(VectorKem.kernels())) {
      lanes = ThreadLocal.withInitial(VectorKem::new);
    } else {
      KEYS.set(-KEYS_BEFORE_RETRY);
    }
  }

  static List<@Nullable Encapsulated> encapsulateAll(
      @Nullable VectorKem vector, List<byte[]> keys, List<byte[]> messages) {
    List<@Nullable Encapsulated> made = new ArrayList<>(keys.size());
    if (vector != null && keys.stream().allMatch(key -> key.length == KEY_BYTES)) {
      while (keys.size() - made.size() >= LEAST_IN_LANES) {
        int from = made.size();
        int to = Math.min(keys.size(), from + VectorField.LANES);
        made.addAll(vector.encapsulate(keys.subList(from, to), messages.subList(from, to)));
      }
    }
    for (int i = made.size(); i < keys.size(); i++) {
      made.add(encapsulate(keys.get(i), messages.get(i)));
    }
    return made;
  }

  private static @Nullable Encapsulated encapsulate(byte[] key, byte[] message) {
    SecureRandom giving = filling(out -> System.arraycopy(message, 0, out, 0, out.length));
    try {
      KEM.Encapsulated made = SCHEME.newEncapsulator(new RawKey(key), giving).encapsulate();
      return new Encapsulated(made.encapsulation(), made.key().getEncoded());
    } catch (InvalidKeyException e) {
      return null;
    }
  }

  public byte[] publicKey() {
    return publicKey;
  }

  /** A ciphertext of the right length always gives a secret; a spoiled one gives a useless one. */
  public byte[] decapsulate(byte[] ciphertext) {
    try {
      return decapsulator.decapsulate(ciphertext).getEncoded();
    } catch (GeneralSecurityException e) {
      throw new Malformed("the ML-KEM ciphertext is malformed", e);
    }
  }

  private static SecureRandom filling(Consumer<byte[]> source) {
    return new SecureRandom(null, null) {
      @Override
      public void nextBytes(byte[] out) {
        source.accept(out);
      }
    };
  }
}
