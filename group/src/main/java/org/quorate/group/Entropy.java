package org.quorate.group;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Secure random bytes without a shared lock or a system call for each draw. Thread-safe.
 *
 * <p>Each thread stretches a key from the system's generator into one buffer of AES-256-CTR output,
 * and takes a new key for the next buffer. Bytes are erased from the buffer as they are handed out.
 */
public final class Entropy {
  /** Enough to make the cost of a key small, and little for each thread to hold. */
  private static final int BUFFER_BYTES = 8192;

  private static final int KEY_BYTES = 32;
  private static final SecureRandom SYSTEM = new SecureRandom();
  private static final AtomicInteger DISCARDS = new AtomicInteger();
  private static final ThreadLocal<Entropy> LOCAL = ThreadLocal.withInitial(Entropy::new);

  private static final RandomGenerator SECURE =
      new RandomGenerator() {
        @Override
        public long nextLong() {
          return Limbs.word(bytes(Long.BYTES), 0);
        }

        @Override
        public void nextBytes(byte[] out) {
          LOCAL.get().fill(out);
        }
      };

  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int position = BUFFER_BYTES;
  private int discardsSeen;

  private Entropy() {}

  /** Returns a generator that is fit for secrets and that any thread may use. */
  public static RandomGenerator secure() {
    return SECURE;
  }

  /** Returns {@code count} secret random bytes. */
  public static byte[] bytes(int count) {
    byte[] out = new byte[count];
    SECURE.nextBytes(out);
    return out;
  }

  /** No thread gives out what it has buffered, which a copy of this process may have used. */
  public static void discardBuffers() {
    DISCARDS.incrementAndGet();
  }

  private void fill(byte[] out) {
    int discards = DISCARDS.get();
    if (discards != discardsSeen) {
      discardsSeen = discards;
      position = BUFFER_BYTES;
    }
    for (int done = 0; done < out.length; ) {
      if (position == BUFFER_BYTES) {
        refill();
      }
      int count = Math.min(out.length - done, BUFFER_BYTES - position);
      System.arraycopy(buffer, position, out, done, count);
      Arrays.fill(buffer, position, position + count, (byte) 0);
      position += count;
      done += count;
    }
  }

  private void refill() {
    byte[] key = new byte[KEY_BYTES];
    SYSTEM.nextBytes(key);
    // Two runs from one snapshot then differ, even if their kernel gives both the same bytes.
    Limbs.putWord(key, 0, Limbs.word(key, 0) ^ System.nanoTime());
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new IvParameterSpec(new byte[16]));
      cipher.doFinal(buffer, 0, BUFFER_BYTES, buffer);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java runtime lacks AES-256 in CTR mode", e);
    }
    position = 0;
  }
}
