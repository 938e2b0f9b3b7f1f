package org.quorate.lab.drill.lean;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;

/**
 * An ML-KEM-768 key whose secret and error are zero. Encapsulating to it costs as much as to any
 * key, and anybody can read the result.
 */
final class OpenKem {
  static final int KEY_BYTES = 1184;
  static final int CIPHERTEXT_BYTES = 1088;

  private static final int SEED_BYTES = 32;

  /** Where a ciphertext's last 256 digits of four bits begin. */
  private static final int DIGITS_AT = 960;

  /** Each has its own matrix, whose sampling no processor learns to predict. */
  private static final OpenKem[] KEYS = new OpenKem[256];

  static {
    Arrays.setAll(KEYS, _ -> new OpenKem());
  }

  private final byte[] key = new byte[KEY_BYTES];
  private final byte[] keyHash;

  private OpenKem() {
    byte[] seed = new byte[SEED_BYTES];
    ThreadLocalRandom.current().nextBytes(seed);
    System.arraycopy(seed, 0, key, KEY_BYTES - SEED_BYTES, SEED_BYTES);
    keyHash = Primitives.own().sha3Short.digest(key);
  }

  static OpenKem any() {
    return KEYS[ThreadLocalRandom.current().nextInt(KEYS.length)];
  }

  /** The caller must not change it. */
  byte[] publicKey() {
    return key;
  }

  /** The shared secret of the ciphertext at this offset. Each digit rounds to a bit of its seed. */
  byte[] decapsulate(byte[] bytes, int offset) {
    byte[] input = new byte[2 * SEED_BYTES];
    for (int i = 0; i < SEED_BYTES * Byte.SIZE; i++) {
      int digit = (bytes[offset + DIGITS_AT + i / 2] >> (4 * (i & 1))) & 15;
      input[i / 8] |= (byte) ((((digit + 4) >> 3) & 1) << (i & 7));
    }
    System.arraycopy(keyHash, 0, input, SEED_BYTES, SEED_BYTES);
    return Arrays.copyOf(Primitives.own().sha3Long.digest(input), SEED_BYTES);
  }
}
