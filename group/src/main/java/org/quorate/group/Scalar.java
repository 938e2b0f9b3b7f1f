package org.quorate.group;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/**
 * An integer modulo the group order l = 2^252 + 27742317777372353535851937790883648493. Immutable.
 * Every operation but the {@link BigInteger} conversions takes the same time for every value, and
 * the value is never printed.
 */
public final class Scalar {
  /** The length of an encoding. */
  public static final int BYTES = 32;

  // A scalar is held fully reduced, in five 52-bit limbs.
  private static final long MASK = (1L << 52) - 1;
  private static final long L0 = 0x2631a5cf5d3edL;
  private static final long L1 = 0xdea2f79cd6581L;
  private static final long L2 = 0x14def9L;
  private static final long L4 = 1L << 44;

  // The limbs of 2^8 (l - 2^252), which is -2^260 modulo l.
  private static final long W0 = 0x31a5cf5d3ed00L;
  private static final long W1 = 0xa2f79cd658126L;
  private static final long W2 = 0x14def9deL;

  // The factors are shifted this far, so that their product splits at bit 52 + 12 = 64.
  private static final int LEFT = 4;
  private static final int RIGHT = 8;

  private static final BigInteger ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger INVERSE_EXPONENT = ORDER.subtract(BigInteger.TWO);

  public static final Scalar ZERO = limbsOf(BigInteger.ZERO);
  public static final Scalar ONE = limbsOf(BigInteger.ONE);

  private static final Scalar TWO_TO_127 = powerOfTwo(127);
  private static final Scalar TWO_TO_64 = powerOfTwo(64);

  private final long x0;
  private final long x1;
  private final long x2;
  private final long x3;
  private final long x4;

  private Scalar(long x0, long x1, long x2, long x3, long x4) {
    this.x0 = x0;
    this.x1 = x1;
    this.x2 = x2;
    this.x3 = x3;
    this.x4 = x4;
  }

  /** Returns {@code value} modulo l. It may be negative. */
  public static Scalar of(long value) {
    Scalar unsigned = limbsOf(value, 0, 0, 0);
    return unsigned.subtract(select((int) (value >>> 63), ZERO, TWO_TO_64));
  }

  /** Returns {@code value} modulo l, in variable time. */
  public static Scalar of(BigInteger value) {
    return limbsOf(value.mod(ORDER));
  }

  /** Returns 2^exponent, for a public exponent from 0 to 252. */
  public static Scalar powerOfTwo(int exponent) {
    if (exponent < 0 || exponent > 252) {
      throw new IllegalArgumentException("2^" + exponent + " is not from 1 to the group order");
    }
    long[] words = new long[4];
    words[exponent / 64] = 1L << (exponent % 64);
    return limbsOf(words[0], words[1], words[2], words[3]);
  }

  /**
   * Decodes exactly 32 little-endian bytes.
   *
   * @throws IllegalArgumentException unless they are below l
   */
  public static Scalar decode(byte[] bytes) {
    Lengths.exactly("a scalar", bytes, BYTES);
    return decode(bytes, 0);
  }

  /**
   * Decodes the 32 little-endian bytes at {@code offset}.
   *
   * @throws IllegalArgumentException unless they are below l
   */
  public static Scalar decode(byte[] bytes, int offset) {
    Lengths.within("a scalar", bytes, offset, BYTES);
    Scalar scalar = decodeOrNull(bytes, offset);
    if (scalar == null) {
      throw new Malformed("not the canonical encoding of a scalar");
    }
    return scalar;
  }

  static @Nullable Scalar decodeOrNull(byte[] bytes, int offset) {
    Scalar x = limbsOf(bytes, offset);
    return signOf(x.x0 - L0, x.x1 - L1, x.x2 - L2, x.x3, x.x4 - L4) == 0 ? null : x;
  }

  /** Reduces exactly 64 little-endian bytes modulo l. Uniform bytes give a uniform scalar. */
  public static Scalar reduceWide(byte[] bytes) {
    Lengths.exactly("a wide scalar", bytes, 2 * BYTES);
    return reduceWide(bytes, 0);
  }

  /** Reduces the 64 little-endian bytes at {@code offset} modulo l. */
  public static Scalar reduceWide(byte[] bytes, int offset) {
    Lengths.within("a wide scalar", bytes, offset, 2 * BYTES);
    Scalar low = limbsOf(bytes, offset);
    Scalar high = limbsOf(bytes, offset + BYTES);
    // The high half weighs 2^256, which is bit 48 of limb 4.
    return fold(
        low.x0,
        low.x1,
        low.x2,
        low.x3,
        low.x4 | (high.x0 << 48 & MASK),
        high.x0 >>> 4 | (high.x1 << 48 & MASK),
        high.x1 >>> 4 | (high.x2 << 48 & MASK),
        high.x2 >>> 4 | (high.x3 << 48 & MASK),
        high.x3 >>> 4 | (high.x4 << 48 & MASK),
        high.x4 >>> 4);
  }

  /** Returns a uniform secret scalar. */
  public static Scalar random() {
    return random(Entropy.secure());
  }

  /** Reduces the next 64 bytes of {@code generator}. */
  public static Scalar random(RandomGenerator generator) {
    byte[] wide = new byte[2 * BYTES];
    generator.nextBytes(wide);
    return reduceWide(wide);
  }

  /** Returns a secret batch coefficient: one of the 2^128 integers from -2^127 to 2^127 - 1. */
  public static Scalar random128() {
    byte[] bytes = Entropy.bytes(16);
    Scalar unsigned = limbsOf(Limbs.word(bytes, 0), Limbs.word(bytes, 8), 0, 0);
    return unsigned.subtract(TWO_TO_127);
  }

  /** Returns {@code ifOne} if {@code bit} is 1 and {@code ifZero} if it is 0, without a branch. */
  public static Scalar select(int bit, Scalar ifZero, Scalar ifOne) {
    long mask = -(long) (bit & 1);
    return new Scalar(
        ifZero.x0 ^ (mask & (ifZero.x0 ^ ifOne.x0)),
        ifZero.x1 ^ (mask & (ifZero.x1 ^ ifOne.x1)),
        ifZero.x2 ^ (mask & (ifZero.x2 ^ ifOne.x2)),
        ifZero.x3 ^ (mask & (ifZero.x3 ^ ifOne.x3)),
        ifZero.x4 ^ (mask & (ifZero.x4 ^ ifOne.x4)));
  }

  public Scalar add(Scalar b) {
    return reduced(x0 + b.x0 - L0, x1 + b.x1 - L1, x2 + b.x2 - L2, x3 + b.x3, x4 + b.x4 - L4);
  }

  public Scalar subtract(Scalar b) {
    return reduced(x0 - b.x0, x1 - b.x1, x2 - b.x2, x3 - b.x3, x4 - b.x4);
  }

  public Scalar negate() {
    return ZERO.subtract(this);
  }

  public Scalar multiply(Scalar b) {
    return multiplyAdd(b, ZERO);
  }

  public Scalar square() {
    return multiply(this);
  }

  /** Returns {@code this * b + c}. */
  public Scalar multiplyAdd(Scalar b, Scalar c) {
    long a0 = x0 << LEFT;
    long a1 = x1 << LEFT;
    long a2 = x2 << LEFT;
    long a3 = x3 << LEFT;
    long a4 = x4 << LEFT;
    long b0 = b.x0 << RIGHT;
    long b1 = b.x1 << RIGHT;
    long b2 = b.x2 << RIGHT;
    long b3 = b.x3 << RIGHT;
    long b4 = b.x4 << RIGHT;
    return fold(
        c.x0 + lo(a0, b0),
        c.x1 + lo(a0, b1) + lo(a1, b0) + hi(a0, b0),
        c.x2 + lo(a0, b2) + lo(a1, b1) + lo(a2, b0) + hi(a0, b1) + hi(a1, b0),
        c.x3
            + lo(a0, b3)
            + lo(a1, b2)
            + lo(a2, b1)
            + lo(a3, b0)
            + hi(a0, b2)
            + hi(a1, b1)
            + hi(a2, b0),
        c.x4
            + lo(a0, b4)
            + lo(a1, b3)
            + lo(a2, b2)
            + lo(a3, b1)
            + lo(a4, b0)
            + hi(a0, b3)
            + hi(a1, b2)
            + hi(a2, b1)
            + hi(a3, b0),
        lo(a1, b4)
            + lo(a2, b3)
            + lo(a3, b2)
            + lo(a4, b1)
            + hi(a0, b4)
            + hi(a1, b3)
            + hi(a2, b2)
            + hi(a3, b1)
            + hi(a4, b0),
        lo(a2, b4) + lo(a3, b3) + lo(a4, b2) + hi(a1, b4) + hi(a2, b3) + hi(a3, b2) + hi(a4, b1),
        lo(a3, b4) + lo(a4, b3) + hi(a2, b4) + hi(a3, b3) + hi(a4, b2),
        lo(a4, b4) + hi(a3, b4) + hi(a4, b3),
        hi(a4, b4));
  }

  /** Returns the inverse, or zero for zero. */
  public Scalar invert() {
    Scalar power = this;
    for (int bit = INVERSE_EXPONENT.bitLength() - 2; bit >= 0; bit--) {
      power = power.square();
      if (INVERSE_EXPONENT.testBit(bit)) {
        power = power.multiply(this);
      }
    }
    return power;
  }

  public boolean isZero() {
    return (x0 | x1 | x2 | x3 | x4) == 0;
  }

  /** Returns the 32 little-endian bytes. */
  public byte[] encode() {
    byte[] bytes = new byte[BYTES];
    encode(bytes, 0);
    return bytes;
  }

  /** Writes the 32 little-endian bytes at {@code offset}. */
  public void encode(byte[] out, int offset) {
    for (int i = 0; i < 4; i++) {
      Limbs.putWord(out, offset + Long.BYTES * i, word(i));
    }
  }

  /** Returns the value, from 0 to l - 1. */
  public BigInteger toBigInteger() {
    BigInteger value = BigInteger.ZERO;
    for (int i = 4; i >= 0; i--) {
      value = value.shiftLeft(52).add(BigInteger.valueOf(limb(i)));
    }
    return value;
  }

  /** Returns the value, less l if it is 2^251 or more. */
  Digits digits() {
    long large = (L4 / 2 - 1 - x4) >> 63;
    Scalar x =
        carried(x0 - (large & L0), x1 - (large & L1), x2 - (large & L2), x3, x4 - (large & L4));
    return new Digits(x.word(0), x.word(1), x.word(2), x.word(3));
  }

  /** As {@link #digits}, for half of this. */
  Digits digitsOfHalf() {
    long odd = -(x0 & 1);
    // An odd value less l is even, and either half is below 2^252 in size.
    Scalar even = carried(x0 - (odd & L0), x1 - (odd & L1), x2 - (odd & L2), x3, x4 - (odd & L4));
    long w1 = even.word(1);
    long w2 = even.word(2);
    long w3 = even.word(3);
    return new Digits(
        even.word(0) >>> 1 | w1 << 63, w1 >>> 1 | w2 << 63, w2 >>> 1 | w3 << 63, w3 >> 1);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Scalar b
        && ((x0 ^ b.x0) | (x1 ^ b.x1) | (x2 ^ b.x2) | (x3 ^ b.x3) | (x4 ^ b.x4)) == 0;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encode());
  }

  @Override
  public String toString() {
    return "Scalar[hidden]";
  }

  private long limb(int i) {
    return switch (i) {
      case 0 -> x0;
      case 1 -> x1;
      case 2 -> x2;
      case 3 -> x3;
      default -> x4;
    };
  }

  private long word(int i) {
    return limb(i) >>> (12 * i) | limb(i + 1) << (52 - 12 * i);
  }

  private static Scalar limbsOf(long w0, long w1, long w2, long w3) {
    return new Scalar(
        w0 & MASK,
        (w0 >>> 52 | w1 << 12) & MASK,
        (w1 >>> 40 | w2 << 24) & MASK,
        (w2 >>> 28 | w3 << 36) & MASK,
        w3 >>> 16);
  }

  private static Scalar limbsOf(byte[] bytes, int offset) {
    return limbsOf(
        Limbs.word(bytes, offset),
        Limbs.word(bytes, offset + 8),
        Limbs.word(bytes, offset + 16),
        Limbs.word(bytes, offset + 24));
  }

  private static Scalar limbsOf(BigInteger value) {
    return limbsOf(
        value.longValue(),
        value.shiftRight(64).longValue(),
        value.shiftRight(128).longValue(),
        value.shiftRight(192).longValue());
  }

  /**
   * Reduces ten columns, each below 2^56. From the top down, each of the upper five is folded into
   * the four that begin five places lower. None passes 2^58, so none overflows when it is shifted.
   */
  private static Scalar fold(
      long c0, long c1, long c2, long c3, long c4, long c5, long c6, long c7, long c8, long c9) {
    long w0 = W0 << RIGHT;
    long w1 = W1 << RIGHT;
    long w2 = W2 << RIGHT;
    long t9 = c9 << LEFT;
    long t8 = c8 << LEFT;
    long t7 = (c7 - hi(t9, w2)) << LEFT;
    long t6 = (c6 - hi(t9, w1) - lo(t9, w2) - hi(t8, w2)) << LEFT;
    long t5 = (c5 - hi(t9, w0) - lo(t9, w1) - hi(t8, w1) - lo(t8, w2) - hi(t7, w2)) << LEFT;
    long d4 = c4 - lo(t9, w0) - hi(t8, w0) - lo(t8, w1) - hi(t7, w1) - lo(t7, w2) - hi(t6, w2);
    long d3 = c3 - lo(t8, w0) - hi(t7, w0) - lo(t7, w1) - hi(t6, w1) - lo(t6, w2) - hi(t5, w2);
    long d2 = c2 - lo(t7, w0) - hi(t6, w0) - lo(t6, w1) - hi(t5, w1) - lo(t5, w2);
    long d1 = c1 - lo(t6, w0) - hi(t5, w0) - lo(t5, w1);
    long d0 = c0 - lo(t5, w0);

    // Taking away the nearest multiple of l leaves about half of l at most, with either sign.
    long multiple = (d4 + L4 / 2) >> 44;
    long m = multiple << LEFT;
    return reduced(
        d0 - lo(m, L0 << RIGHT),
        d1 - hi(m, L0 << RIGHT) - lo(m, L1 << RIGHT),
        d2 - hi(m, L1 << RIGHT) - multiple * L2,
        d3,
        d4 - multiple * L4);
  }

  /** Reduces signed limbs whose value is from -l to l - 1. */
  private static Scalar reduced(long c0, long c1, long c2, long c3, long c4) {
    long negative = signOf(c0, c1, c2, c3, c4);
    return carried(
        c0 + (negative & L0), c1 + (negative & L1), c2 + (negative & L2), c3, c4 + (negative & L4));
  }

  /** Returns -1 if the value of the signed limbs is negative, else 0. */
  private static long signOf(long c0, long c1, long c2, long c3, long c4) {
    return (c4 + ((c3 + ((c2 + ((c1 + (c0 >> 52)) >> 52)) >> 52)) >> 52)) >> 63;
  }

  private static Scalar carried(long c0, long c1, long c2, long c3, long c4) {
    long d1 = c1 + (c0 >> 52);
    long d2 = c2 + (d1 >> 52);
    long d3 = c3 + (d2 >> 52);
    return new Scalar(c0 & MASK, d1 & MASK, d2 & MASK, d3 & MASK, c4 + (d3 >> 52));
  }

  private static long lo(long a, long b) {
    return (a * b) >>> (LEFT + RIGHT);
  }

  private static long hi(long a, long b) {
    return Math.multiplyHigh(a, b);
  }
}
