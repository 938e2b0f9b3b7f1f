package org.quorate.group;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;
import static org.quorate.group.VectorField.LANES;
import static org.quorate.group.VectorField.LONGS;
import static org.quorate.group.VectorField.SPECIES;

import java.math.BigInteger;
import java.util.stream.IntStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;

/**
 * ML-KEM's polynomials, one to a lane. Coefficient i of lane j is at {@code i * LANES + j}.
 *
 * <p>A coefficient is a whole number in a double, so all arithmetic is exact below 2^53, and few
 * steps need a reduction. A <i>reduced</i> one is at most 1,665 in absolute value. No value is ever
 * subnormal, and nothing branches on a coefficient or indexes memory by one.
 */
final class VectorRing {
  static final int Q = 3329;
  static final int DEGREE = 256;
  static final int SLOTS = DEGREE * LANES;

  /** Adding this rounds to a whole number, which is then in the lowest bits. */
  private static final double PIVOT = 0x1.8p52;

  private static final long PIVOT_BITS = Double.doubleToRawLongBits(PIVOT);

  /** 1 / 128 modulo Q. */
  private static final double INVERSE_SCALE = -26;

  /** The reduced powers of 17 in FIPS 203, section 4.3: for the transforms, and for products. */
  private static final double[] ZETAS = powers(1, 0);

  private static final double[] GAMMAS = powers(2, 1);

  private VectorRing() {}

  private static double[] powers(int times, int plus) {
    return IntStream.range(0, DEGREE / 2)
        .map(i -> times * (Integer.reverse(i) >>> 25) + plus)
        .mapToObj(e -> BigInteger.valueOf(17).modPow(BigInteger.valueOf(e), BigInteger.valueOf(Q)))
        .mapToDouble(power -> (power.intValue() + Q / 2) % Q - Q / 2)
        .toArray();
  }

  /**
   * The NTT of a polynomial whose coefficients are at most 2, reduced. It is also divided by 128,
   * which {@link #invert} leaves out. A layer multiplies the bound by 1,666, so it stays under
   * 2^44.
   */
  static void transform(double[] p) {
    for (int span = DEGREE / 2; span >= 2; span /= 2) {
      forwardLayer(p, span);
      if (span == 16) {
        reduce(p, INVERSE_SCALE);
      }
    }
    reduce(p, 1);
  }

  /**
   * 128 times the inverse NTT, below 2^23, of coefficients below 2^36. A layer multiplies the bound
   * by 3,328, so it stays under 2^48.
   */
  static void invert(double[] p) {
    for (int span = 2; span <= DEGREE / 2; span *= 2) {
      if (span == 2 || span == 16 || span == 128) {
        reduce(p, 1);
      }
      inverseLayer(p, span);
    }
  }

  static void forwardLayer(double[] p, int span) {
    int gap = span * LANES;
    for (int first = 0, k = DEGREE / 2 / span; first < SLOTS; first += 2 * gap, k++) {
      DoubleVector plus = DoubleVector.broadcast(SPECIES, ZETAS[k]);
      DoubleVector minus = DoubleVector.broadcast(SPECIES, -ZETAS[k]);
      for (int at = first; at < first + gap; at += LANES) {
        DoubleVector a = DoubleVector.fromArray(SPECIES, p, at);
        DoubleVector b = DoubleVector.fromArray(SPECIES, p, at + gap);
        b.fma(plus, a).intoArray(p, at);
        b.fma(minus, a).intoArray(p, at + gap);
      }
    }
  }

  static void inverseLayer(double[] p, int span) {
    int gap = span * LANES;
    for (int first = 0, k = DEGREE / span - 1; first < SLOTS; first += 2 * gap, k--) {
      DoubleVector zeta = DoubleVector.broadcast(SPECIES, ZETAS[k]);
      for (int at = first; at < first + gap; at += LANES) {
        DoubleVector a = DoubleVector.fromArray(SPECIES, p, at);
        DoubleVector b = DoubleVector.fromArray(SPECIES, p, at + gap);
        a.add(b).intoArray(p, at);
        b.sub(a).mul(zeta).intoArray(p, at + gap);
      }
    }
  }

  /**
   * Multiplies by a factor, and reduces. Products must be below 2^49, so that the error of 1 / Q
   * moves the quotient by less than 1 / (8 Q).
   */
  static void reduce(double[] p, double factor) {
    DoubleVector times = DoubleVector.broadcast(SPECIES, factor);
    DoubleVector inverse = DoubleVector.broadcast(SPECIES, 1.0 / Q);
    DoubleVector minusQ = DoubleVector.broadcast(SPECIES, (double) -Q);
    DoubleVector pivot = DoubleVector.broadcast(SPECIES, PIVOT);
    for (int at = 0; at < SLOTS; at += LANES) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, p, at).mul(times);
      x.fma(inverse, pivot).sub(pivot).fma(minusQ, x).intoArray(p, at);
    }
  }

  /** Adds a product of NTTs, which is below 2^34: a is from 0 to 4,095, and b is reduced. */
  static void addProduct(double[] sum, long[] a, double[] b) {
    LongVector bits = LongVector.broadcast(LONGS, PIVOT_BITS);
    DoubleVector pivot = DoubleVector.broadcast(SPECIES, PIVOT);
    for (int i = 0; i < DEGREE / 2; i++) {
      int even = 2 * i * LANES;
      int odd = even + LANES;
      DoubleVector a0 =
          LongVector.fromArray(LONGS, a, even).lanewise(OR, bits).reinterpretAsDoubles().sub(pivot);
      DoubleVector a1 =
          LongVector.fromArray(LONGS, a, odd).lanewise(OR, bits).reinterpretAsDoubles().sub(pivot);
      DoubleVector b0 = DoubleVector.fromArray(SPECIES, b, even);
      DoubleVector b1 = DoubleVector.fromArray(SPECIES, b, odd);
      DoubleVector wrapped = b1.mul(DoubleVector.broadcast(SPECIES, GAMMAS[i]));
      a0.fma(b0, a1.fma(wrapped, DoubleVector.fromArray(SPECIES, sum, even))).intoArray(sum, even);
      a0.fma(b1, a1.fma(b0, DoubleVector.fromArray(SPECIES, sum, odd))).intoArray(sum, odd);
    }
  }

  /** Adds the noise that 16 words give: for each four bits, the first two less the last two. */
  static void addNoise(double[] p, long[] words) {
    LongVector evenBits = LongVector.broadcast(LONGS, 0x5555555555555555L);
    LongVector lowPairs = LongVector.broadcast(LONGS, 0x3333333333333333L);
    LongVector twos = LongVector.broadcast(LONGS, 0x2222222222222222L);
    LongVector digit = LongVector.broadcast(LONGS, 15L);
    LongVector bits = LongVector.broadcast(LONGS, PIVOT_BITS);
    DoubleVector offset = DoubleVector.broadcast(SPECIES, PIVOT + 2);
    for (int word = 0; word < DEGREE / 16; word++) {
      LongVector x = LongVector.fromArray(LONGS, words, word * LANES);
      x = x.lanewise(AND, evenBits).add(x.lanewise(LSHR, 1).lanewise(AND, evenBits));
      x = x.lanewise(AND, lowPairs).add(twos).sub(x.lanewise(LSHR, 2).lanewise(AND, lowPairs));
      for (int i = 0; i < 16; i++) {
        int at = (16 * word + i) * LANES;
        x.lanewise(LSHR, 4L * i)
            .lanewise(AND, digit)
            .lanewise(OR, bits)
            .reinterpretAsDoubles()
            .sub(offset)
            .add(DoubleVector.fromArray(SPECIES, p, at))
            .intoArray(p, at);
      }
    }
  }

  /** Adds half of Q for each bit that is set in four words. */
  static void addMessage(double[] p, long[] words) {
    LongVector one = LongVector.broadcast(LONGS, 1L);
    LongVector bits = LongVector.broadcast(LONGS, PIVOT_BITS);
    DoubleVector pivot = DoubleVector.broadcast(SPECIES, PIVOT);
    DoubleVector half = DoubleVector.broadcast(SPECIES, (Q + 1) / 2.0);
    for (int i = 0; i < DEGREE; i++) {
      LongVector.fromArray(LONGS, words, i / Long.SIZE * LANES)
          .lanewise(LSHR, i % Long.SIZE)
          .lanewise(AND, one)
          .lanewise(OR, bits)
          .reinterpretAsDoubles()
          .sub(pivot)
          .fma(half, DoubleVector.fromArray(SPECIES, p, i * LANES))
          .intoArray(p, i * LANES);
    }
  }

  /**
   * Compresses coefficients below 2^30 to {@code width} bits, and writes {@code 4 * width} words
   * from word {@code first} on. A quotient is at least 1 / (2 Q) from a tie, which is far more than
   * its error. A multiple of Q changes only bits that are dropped.
   */
  static void compress(long[] words, int first, double[] p, int width) {
    DoubleVector scale = DoubleVector.broadcast(SPECIES, (double) (1 << width) / Q);
    DoubleVector pivot = DoubleVector.broadcast(SPECIES, PIVOT);
    LongVector kept = LongVector.broadcast(LONGS, (1L << width) - 1);
    LongVector word = LongVector.broadcast(LONGS, 0L);
    int filled = 0;
    for (int at = 0, to = first * LANES; at < SLOTS; at += LANES) {
      LongVector x =
          DoubleVector.fromArray(SPECIES, p, at)
              .fma(scale, pivot)
              .reinterpretAsLongs()
              .lanewise(AND, kept);
      word = word.lanewise(OR, x.lanewise(LSHL, filled));
      filled += width;
      if (filled >= Long.SIZE) {
        word.intoArray(words, to);
        to += LANES;
        filled -= Long.SIZE;
        word = x.lanewise(LSHR, width - filled);
      }
    }
  }
}
