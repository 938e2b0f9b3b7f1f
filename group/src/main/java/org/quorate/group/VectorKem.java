package org.quorate.group;

import static org.quorate.group.VectorField.LANES;
import static org.quorate.group.VectorRing.DEGREE;
import static org.quorate.group.VectorRing.Q;
import static org.quorate.group.VectorRing.SLOTS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.group.MlKem.Encapsulated;
import org.quorate.group.VectorKeccak.Sponge;

/**
 * ML-KEM-768's encapsulation (FIPS 203, algorithms 14 and 17), with one key to a lane. Its time and
 * the memory that it touches depend on the keys alone. Scratch space for one thread.
 */
final class VectorKem {
  private static final int RANK = 3;
  private static final int U_BITS = 10;
  private static final int V_BITS = 4;

  private static final int SEED_WORDS = 4;
  private static final int POLYNOMIAL_WORDS = 48;
  private static final int KEY_WORDS = MlKem.KEY_BYTES / Long.BYTES;

  /** Three words hold this many numbers of 12 bits. */
  private static final int RUN = 16;

  private final VectorKeccak keccak = new VectorKeccak();
  private final long[] key = new long[KEY_WORDS * LANES];
  private final long[] ciphertext = new long[MlKem.CIPHERTEXT_BYTES / Long.BYTES * LANES];

  /** m, and then H(ek). */
  private final long[] message = new long[2 * SEED_WORDS * LANES];

  /** K, and then r. */
  private final long[] secrets = new long[2 * SEED_WORDS * LANES];

  private final double[][] y = new double[RANK][SLOTS];
  private final double[] sum = new double[SLOTS];

  /** One public polynomial, with room for the rest of its last run. */
  private final long[] entry = new long[SLOTS + RUN * LANES];

  /** The coefficients that each lane of {@link #entry} has. */
  private final int[] counts = new int[LANES];

  /**
   * Takes at most one key for each lane, and 32 random bytes for each. It gives null for a key with
   * a coefficient that is out of range.
   */
  List<@Nullable Encapsulated> encapsulate(List<byte[]> keys, List<byte[]> messages) {
    for (int lane = 0; lane < LANES; lane++) {
      // A spare lane repeats the last, and is not read.
      put(key, lane, keys.get(Math.min(lane, keys.size() - 1)));
      put(message, lane, messages.get(Math.min(lane, keys.size() - 1)));
    }
    keccak.absorb(Sponge.SHA3_256, key, 0, KEY_WORDS, 0, 0);
    System.arraycopy(keccak.state, 0, message, SEED_WORDS * LANES, SEED_WORDS * LANES);
    keccak.absorb(Sponge.SHA3_512, message, 0, 2 * SEED_WORDS, 0, 0);
    System.arraycopy(keccak.state, 0, secrets, 0, secrets.length);

    for (int j = 0; j < RANK; j++) {
      Arrays.fill(y[j], 0);
      addNoise(y[j], j);
      VectorRing.transform(y[j]);
    }
    for (int i = 0; i < RANK; i++) {
      writeU(i);
    }
    int malformed = writeV();

    List<@Nullable Encapsulated> made = new ArrayList<>(keys.size());
    for (int lane = 0; lane < keys.size(); lane++) {
      made.add(
          (malformed >> lane & 1) != 0
              ? null
              : new Encapsulated(
                  get(ciphertext, lane, MlKem.CIPHERTEXT_BYTES),
                  get(secrets, lane, SEED_WORDS * Long.BYTES)));
    }
    return made;
  }

  private void writeU(int i) {
    Arrays.fill(sum, 0);
    for (int j = 0; j < RANK; j++) {
      Arrays.fill(counts, 0);
      keccak.absorb(Sponge.SHAKE128, key, RANK * POLYNOMIAL_WORDS, SEED_WORDS, i | j << 8, 2);
      while (take(keccak.state, 0, Sponge.SHAKE128.words) != 0) {
        keccak.permute();
      }
      VectorRing.addProduct(sum, entry, y[j]);
    }
    VectorRing.invert(sum);
    addNoise(sum, RANK + i);
    VectorRing.compress(ciphertext, i * DEGREE * U_BITS / Long.SIZE, sum, U_BITS);
  }

  /** Returns a bit for each lane whose key is malformed. */
  private int writeV() {
    int malformed = 0;
    Arrays.fill(sum, 0);
    for (int j = 0; j < RANK; j++) {
      Arrays.fill(counts, 0);
      malformed |= take(key, j * POLYNOMIAL_WORDS, POLYNOMIAL_WORDS);
      VectorRing.addProduct(sum, entry, y[j]);
    }
    VectorRing.invert(sum);
    addNoise(sum, 2 * RANK);
    VectorRing.addMessage(sum, message);
    VectorRing.compress(ciphertext, RANK * DEGREE * U_BITS / Long.SIZE, sum, V_BITS);
    return malformed;
  }

  private void addNoise(double[] p, int counter) {
    keccak.absorb(Sponge.SHAKE256, secrets, SEED_WORDS, SEED_WORDS, counter, 1);
    VectorRing.addNoise(p, keccak.state);
  }

  /**
   * Appends those 12-bit numbers of some public words that are below Q to each lane of {@link
   * #entry}. Returns a bit for each lane that is not yet full.
   */
  private int take(long[] words, int first, int count) {
    int unfilled = 0;
    for (int lane = 0; lane < LANES; lane++) {
      int at = counts[lane] * LANES + lane;
      for (int word = first; word < first + count && at < SLOTS; word += 3) {
        long w0 = words[word * LANES + lane];
        long w1 = words[(word + 1) * LANES + lane];
        long w2 = words[(word + 2) * LANES + lane];
        at = takeFour(at, w0);
        at = takeFour(at, w0 >>> 48 | w1 << 16);
        at = takeFour(at, w1 >>> 32 | w2 << 32);
        at = takeFour(at, w2 >>> 16);
      }
      counts[lane] = at / LANES;
      unfilled |= at < SLOTS ? 1 << lane : 0;
    }
    return unfilled;
  }

  /**
   * A number that is too large is overwritten by the next, since a branch would be mispredicted.
   */
  private int takeFour(int at, long bits) {
    for (int shift = 0; shift < 48; shift += 12) {
      int number = (int) (bits >>> shift) & 0xfff;
      entry[at] = number;
      at += (number - Q) >> 31 & LANES;
    }
    return at;
  }

  private static void put(long[] words, int lane, byte[] bytes) {
    for (int i = 0; i < bytes.length / Long.BYTES; i++) {
      words[i * LANES + lane] = Limbs.word(bytes, i * Long.BYTES);
    }
  }

  private static byte[] get(long[] words, int lane, int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length / Long.BYTES; i++) {
      Limbs.putWord(bytes, i * Long.BYTES, words[i * LANES + lane]);
    }
    return bytes;
  }

  /** Returns a call of every method that uses the Vector API, each way that it can go. */
  static List<Runnable> kernels() {
    double[] p = new double[SLOTS];
    long[] in = new long[SLOTS];
    long[] out = new long[SLOTS];
    return List.of(
        () -> VectorKeccak.round(out, in, 1),
        () -> VectorRing.forwardLayer(p, 16),
        () -> VectorRing.inverseLayer(p, 16),
        () -> VectorRing.reduce(p, 1),
        () -> VectorRing.addProduct(p, in, p),
        () -> VectorRing.addNoise(p, in),
        () -> VectorRing.addMessage(p, in),
        () -> VectorRing.compress(out, 0, p, U_BITS));
  }
}
