package org.quorate.group;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;

/**
 * A value modulo p = 2^255 - 19 as five signed limbs in radix 2^51: the form in which points rest
 * between operations. Magnitude m means that no limb exceeds m * (2^51 + 2^16) in absolute value.
 * Everything here takes constant time.
 */
final class Limbs {
  static final int COUNT = 5;
  static final long MASK = (1L << 51) - 1;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Limbs() {}

  /** Reads a little-endian 64-bit word. */
  static long word(byte[] bytes, int offset) {
    return (long) WORD.get(bytes, offset);
  }

  static void putWord(byte[] bytes, int offset, long word) {
    WORD.set(bytes, offset, word);
  }

  /** Returns 1 if {@code x} is zero, else 0. */
  static int zeroBit(long x) {
    return (int) (~(x | -x) >>> 63);
  }

  /** Splits a public constant from 0 to 2^255 - 1. */
  static long[] of(BigInteger value) {
    long[] limbs = new long[COUNT];
    for (int i = 0; i < COUNT; i++) {
      limbs[i] = value.shiftRight(51 * i).longValue() & MASK;
    }
    return limbs;
  }

  /** Reads 255 little-endian bits, ignoring the top bit of the last byte. */
  static void decode(long[] out, byte[] bytes, int offset) {
    out[0] = word(bytes, offset) & MASK;
    out[1] = (word(bytes, offset + 6) >>> 3) & MASK;
    out[2] = (word(bytes, offset + 12) >>> 6) & MASK;
    out[3] = (word(bytes, offset + 19) >>> 1) & MASK;
    out[4] = (word(bytes, offset + 24) >>> 12) & MASK;
  }

  /** Returns 1 if limbs fresh from {@link #decode} are below p, else 0. */
  static int belowModulus(long[] a) {
    return 1 - (int) overflow(a[0], a[1], a[2], a[3], a[4]);
  }

  /** Returns the 32 little-endian bytes of {@link #normalise}d limbs. */
  static byte[] encode(long[] a) {
    byte[] bytes = new byte[32];
    putWord(bytes, 0, a[0] | a[1] << 51);
    putWord(bytes, 8, a[1] >>> 13 | a[2] << 38);
    putWord(bytes, 16, a[2] >>> 26 | a[3] << 25);
    putWord(bytes, 24, a[3] >>> 39 | a[4] << 12);
    return bytes;
  }

  /** Carries limbs below 2^62 in absolute value, all at once, into magnitude 1. */
  static void carry(long[] out, int offset, long a0, long a1, long a2, long a3, long a4) {
    out[offset] = (a0 & MASK) + 19 * (a4 >> 51);
    out[offset + 1] = (a1 & MASK) + (a0 >> 51);
    out[offset + 2] = (a2 & MASK) + (a1 >> 51);
    out[offset + 3] = (a3 & MASK) + (a2 >> 51);
    out[offset + 4] = (a4 & MASK) + (a3 >> 51);
  }

  /** Rewrites limbs of magnitude 1 as the one representative from 0 to p - 1. */
  static void normalise(long[] a) {
    // Adding 2p makes every limb positive. One carry then leaves a value below 2p.
    carry(
        a,
        0,
        a[0] + 2 * (MASK - 18),
        a[1] + 2 * MASK,
        a[2] + 2 * MASK,
        a[3] + 2 * MASK,
        a[4] + 2 * MASK);
    long sum = 19 * overflow(a[0], a[1], a[2], a[3], a[4]);
    for (int i = 0; i < COUNT; i++) {
      sum += a[i];
      a[i] = sum & MASK;
      sum >>= 51;
    }
  }

  /** Returns 1 if a value from 0 to 2p - 1 is at least p, else 0. */
  private static long overflow(long a0, long a1, long a2, long a3, long a4) {
    return (a4 + ((a3 + ((a2 + ((a1 + ((a0 + 19) >> 51)) >> 51)) >> 51)) >> 51)) >> 51;
  }
}
