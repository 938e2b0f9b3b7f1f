package org.quorate.group;

import java.util.stream.LongStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector back end: one value per lane of the widest vector of doubles.
 *
 * <p>A value is the sum of six signed limbs. Limb i is a whole multiple of 2^e(i), where e(i) =
 * ceil(42.5 i) = 0, 43, 85, 128, 170, 213, and e(6) = 255. Magnitude m means that it is at most m
 * (2^(e(i+1) - 1) + 2^(e(i) + 15)) in absolute value. That leaves 8 spare bits at magnitude 4, so
 * sums need no carry and are exact. {@link VectorProducts} multiplies.
 *
 * <p>No value is ever subnormal, infinite or NaN, so no instruction's time depends on the data.
 */
final class VectorField extends Field<double[]> {
  static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;
  static final int LANES = SPECIES.length();
  static final int LIMBS = 6;

  static final int SLOTS = LIMBS * LANES;

  /** 2^255 is 19 modulo p. */
  static final double WRAP = 19 * 0x1p-255;

  static final VectorSpecies<Long> LONGS = SPECIES.withLanes(long.class);
  private static final long[] LANE_BITS = LongStream.range(0, LANES).map(j -> 1L << j).toArray();

  /** Adding item i and subtracting it again rounds to a multiple of 2^e(i+1). */
  private static final double[] CARRY_PIVOTS = {
    0x1.8p95, 0x1.8p137, 0x1.8p180, 0x1.8p222, 0x1.8p265, 0x1.8p307
  };

  /** The same, to a multiple of two. */
  private static final double EVEN_PIVOT = 0x1.8p53;

  private static final int SHARED_WINDOW = 5;
  private static final int SHARED_CHOICES = 1 << (SHARED_WINDOW - 1);

  /** The entries of a shared table that one permutation chooses from: two vectors. */
  private static final int PART = 2 * LANES;

  /** The slots of one coordinate in a shared table. */
  private static final int COORDINATE = LIMBS * SHARED_CHOICES;

  /** With a small whole number in its lowest bits, this double is 2^52 plus that number. */
  private static final long WHOLE_BITS = Double.doubleToRawLongBits(0x1p52);

  // AVX2 permutes only 32-bit halves, and entry e has those at 2e - 2 and 2e - 1. Modulo 32, these
  // are the two halves of the double e * PLACE_STEP + PLACE_ZERO.
  private static final double PLACE_STEP = 2 + 2 * 0x1p32;
  private static final double PLACE_ZERO = 0x1p52 + 30 + 31 * 0x1p32;

  VectorField() {
    super(LANES, LIMBS, SHARED_WINDOW);
  }

  @Override
  double[] allocate(int slots) {
    return new double[slots];
  }

  @Override
  void put(double[] out, int lane, long[] from, int offset) {
    // Cut each 51-bit limb where a limb of ours ends, then carry so that each is centred on zero.
    long n0 = low(from[offset], 43);
    long n1 = (from[offset] >> 43) + (low(from[offset + 1], 34) << 8);
    long n2 = (from[offset + 1] >> 34) + (low(from[offset + 2], 26) << 17);
    long n3 = (from[offset + 2] >> 26) + (low(from[offset + 3], 17) << 25);
    long n4 = (from[offset + 3] >> 17) + (low(from[offset + 4], 9) << 34);
    long n5 = from[offset + 4] >> 9;
    out[lane] = (double) (centred(n0, 43) + 19 * carry(n5, 42));
    out[lane + LANES] = (double) (centred(n1, 42) + carry(n0, 43)) * 0x1p43;
    out[lane + 2 * LANES] = (double) (centred(n2, 43) + carry(n1, 42)) * 0x1p85;
    out[lane + 3 * LANES] = (double) (centred(n3, 42) + carry(n2, 43)) * 0x1p128;
    out[lane + 4 * LANES] = (double) (centred(n4, 43) + carry(n3, 42)) * 0x1p170;
    out[lane + 5 * LANES] = (double) (centred(n5, 42) + carry(n4, 43)) * 0x1p213;
  }

  @Override
  void get(double[] a, int lane, long[] to, int offset) {
    long n0 = whole(a[lane], 0x1.8p52);
    long n1 = whole(a[lane + LANES], 0x1.8p95);
    long n2 = whole(a[lane + 2 * LANES], 0x1.8p137);
    long n3 = whole(a[lane + 3 * LANES], 0x1.8p180);
    long n4 = whole(a[lane + 4 * LANES], 0x1.8p222);
    long n5 = whole(a[lane + 5 * LANES], 0x1.8p265);
    Limbs.carry(
        to,
        offset,
        n0 + (low(n1, 8) << 43),
        (n1 >> 8) + (low(n2, 17) << 34),
        (n2 >> 17) + (low(n3, 25) << 26),
        (n3 >> 25) + (low(n4, 34) << 17),
        (n4 >> 34) + (n5 << 9));
  }

  /** Counts the units in a limb, given 1.5 * 2^52 units. A cast would branch on the value. */
  private static long whole(double limb, double pivot) {
    return Double.doubleToRawLongBits(limb + pivot) - Double.doubleToRawLongBits(pivot);
  }

  private static long low(long n, int bits) {
    return n & ((1L << bits) - 1);
  }

  private static long centred(long n, int bits) {
    return n << (64 - bits) >> (64 - bits);
  }

  private static long carry(long n, int bits) {
    return (n + (1L << (bits - 1))) >> bits;
  }

  @Override
  void multiply(double[] out, double[] a, double[] b) {
    VectorProducts.multiply(out, a, b);
  }

  @Override
  void square(double[] out, double[] a) {
    VectorProducts.square(out, a);
  }

  @Override
  void combine(double[] out, int j, double[] a, int k, double[] b) {
    DoubleVector left = DoubleVector.broadcast(SPECIES, (double) j);
    DoubleVector right = DoubleVector.broadcast(SPECIES, (double) k);
    for (int at = 0; at < SLOTS; at += LANES) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, a, at);
      DoubleVector y = DoubleVector.fromArray(SPECIES, b, at);
      x.fma(left, y.mul(right)).intoArray(out, at);
    }
  }

  @Override
  void butterfly(double[] sum, double[] difference, int k, double[] a, double[] b) {
    DoubleVector factor = DoubleVector.broadcast(SPECIES, (double) k);
    for (int at = 0; at < SLOTS; at += LANES) {
      DoubleVector x = DoubleVector.fromArray(SPECIES, a, at).mul(factor);
      DoubleVector y = DoubleVector.fromArray(SPECIES, b, at);
      x.add(y).intoArray(sum, at);
      x.sub(y).intoArray(difference, at);
    }
  }

  @Override
  void select(double[] out, int mask, double[] ifZero, double[] ifOne) {
    VectorMask<Double> chosen =
        LongVector.fromArray(LONGS, LANE_BITS, 0)
            .and(LongVector.broadcast(LONGS, mask))
            .compare(VectorOperators.NE, LongVector.zero(LONGS))
            .cast(SPECIES);
    for (int at = 0; at < SLOTS; at += LANES) {
      DoubleVector.fromArray(SPECIES, ifZero, at)
          .blend(DoubleVector.fromArray(SPECIES, ifOne, at), chosen)
          .intoArray(out, at);
    }
  }

  /**
   * One carry leaves each limb at about half the next one's unit or less. The value is then between
   * -p and p, and the rounded sum of the limbs has its sign. Adding p to a negative value flips its
   * lowest bit.
   */
  @Override
  int zerosAndOdds(double[] a) {
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector pivot = DoubleVector.broadcast(SPECIES, CARRY_PIVOTS[LIMBS - 1]);
    DoubleVector top = DoubleVector.fromArray(SPECIES, a, SLOTS - LANES);
    DoubleVector wrapped = top.add(pivot).sub(pivot).mul(DoubleVector.broadcast(SPECIES, WRAP));
    pivot = DoubleVector.broadcast(SPECIES, CARRY_PIVOTS[0]);
    DoubleVector lowest = DoubleVector.fromArray(SPECIES, a, 0).add(wrapped);
    DoubleVector carry = lowest.add(pivot).sub(pivot);
    DoubleVector sum = lowest.sub(carry);
    for (int i = 1; i < LIMBS; i++) {
      pivot = DoubleVector.broadcast(SPECIES, CARRY_PIVOTS[i]);
      DoubleVector limb = DoubleVector.fromArray(SPECIES, a, i * LANES);
      DoubleVector excess = limb.add(pivot).sub(pivot);
      sum = sum.add(limb.sub(excess).add(carry));
      carry = excess;
    }
    pivot = DoubleVector.broadcast(SPECIES, EVEN_PIVOT);
    long odd = lowest.add(pivot).sub(pivot).compare(VectorOperators.NE, lowest).toLong();
    long negative = sum.compare(VectorOperators.LT, zero).toLong();
    return (int) (sum.compare(VectorOperators.EQ, zero).toLong() | ((odd ^ negative) << LANES));
  }

  @Override
  void setDigit(double[] digits, int slot, int digit) {
    digits[slot] = digit;
  }

  @Override
  void weigh(double[] even, double[] odd, double[] digits, int offset) {
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    DoubleVector digit = DoubleVector.fromArray(SPECIES, digits, offset);
    DoubleVector size = digit.abs();
    DoubleVector sign =
        zero.blend(one, digit.compare(VectorOperators.GT, zero))
            .sub(zero.blend(one, digit.compare(VectorOperators.LT, zero)));
    for (int e = 0; e <= CHOICES; e++) {
      VectorMask<Double> chosen =
          size.compare(VectorOperators.EQ, DoubleVector.broadcast(SPECIES, (double) e));
      zero.blend(one, chosen).intoArray(even, e * LANES);
      zero.blend(sign, chosen).intoArray(odd, e * LANES);
    }
  }

  @Override
  void lookUp(double[] out, double[] table, int first, double[] weights) {
    DoubleVector c0 = DoubleVector.fromArray(SPECIES, weights, 0);
    DoubleVector c1 = DoubleVector.zero(SPECIES);
    DoubleVector c2 = c1;
    DoubleVector c3 = c1;
    DoubleVector c4 = c1;
    DoubleVector c5 = c1;
    for (int e = 0; e < CHOICES; e++) {
      DoubleVector weight = DoubleVector.fromArray(SPECIES, weights, (e + 1) * LANES);
      int at = (first + e) * SLOTS;
      c0 = DoubleVector.fromArray(SPECIES, table, at).fma(weight, c0);
      c1 = DoubleVector.fromArray(SPECIES, table, at + LANES).fma(weight, c1);
      c2 = DoubleVector.fromArray(SPECIES, table, at + 2 * LANES).fma(weight, c2);
      c3 = DoubleVector.fromArray(SPECIES, table, at + 3 * LANES).fma(weight, c3);
      c4 = DoubleVector.fromArray(SPECIES, table, at + 4 * LANES).fma(weight, c4);
      c5 = DoubleVector.fromArray(SPECIES, table, at + 5 * LANES).fma(weight, c5);
    }
    c0.intoArray(out, 0);
    c1.intoArray(out, LANES);
    c2.intoArray(out, 2 * LANES);
    c3.intoArray(out, 3 * LANES);
    c4.intoArray(out, 4 * LANES);
    c5.intoArray(out, 5 * LANES);
  }

  /** It loads every entry, and a permutation of registers then picks each lane's. */
  @Override
  void lookUpShared(
      double[] plus,
      double[] minus,
      double[] t,
      double[] table,
      long[] bits,
      int offset,
      int shift) {
    // Flipping a window's top bit adds half its range, so no shift needs to keep a sign.
    LongVector window =
        LongVector.fromArray(LONGS, bits, offset)
            .lanewise(VectorOperators.LSHR, shift)
            .and(LongVector.broadcast(LONGS, 4 * SHARED_CHOICES - 1))
            .lanewise(VectorOperators.XOR, LongVector.broadcast(LONGS, 2 * SHARED_CHOICES));
    DoubleVector digit =
        window
            .add(LongVector.broadcast(LONGS, 1))
            .lanewise(VectorOperators.LSHR, 1)
            .or(LongVector.broadcast(LONGS, WHOLE_BITS))
            .reinterpretAsDoubles()
            .sub(DoubleVector.broadcast(SPECIES, 0x1p52 + SHARED_CHOICES));
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector one = DoubleVector.broadcast(SPECIES, 1.0);
    DoubleVector size = digit.abs();
    DoubleVector sign = one.blend(one.neg(), digit.compare(VectorOperators.LT, zero));
    DoubleVector identityY = zero.blend(one, size.compare(VectorOperators.EQ, zero));
    IntVector places =
        size.fma(
                DoubleVector.broadcast(SPECIES, PLACE_STEP),
                DoubleVector.broadcast(SPECIES, PLACE_ZERO))
            .reinterpretAsInts();
    DoubleVector reach = DoubleVector.broadcast(SPECIES, PART / 2.0);

    for (int limb = 0; limb < LIMBS; limb++) {
      DoubleVector x = zero;
      DoubleVector y = identityY;
      DoubleVector xy = zero;
      for (int part = 0; part < SHARED_CHOICES; part += PART) {
        DoubleVector middle = DoubleVector.broadcast(SPECIES, part + (PART + 1) / 2.0);
        DoubleVector factor =
            zero.blend(one, size.sub(middle).abs().compare(VectorOperators.LT, reach));
        int at = limb * SHARED_CHOICES + part;
        IntVector low =
            DoubleVector.fromArray(SPECIES, table, at + 2 * COORDINATE).reinterpretAsInts();
        IntVector high =
            DoubleVector.fromArray(SPECIES, table, at + 2 * COORDINATE + LANES).reinterpretAsInts();
        xy = places.selectFrom(low, high).reinterpretAsDoubles().fma(factor, xy);
        low = DoubleVector.fromArray(SPECIES, table, at + COORDINATE).reinterpretAsInts();
        high = DoubleVector.fromArray(SPECIES, table, at + COORDINATE + LANES).reinterpretAsInts();
        y = places.selectFrom(low, high).reinterpretAsDoubles().fma(factor, y);
        low = DoubleVector.fromArray(SPECIES, table, at).reinterpretAsInts();
        high = DoubleVector.fromArray(SPECIES, table, at + LANES).reinterpretAsInts();
        x = places.selectFrom(low, high).reinterpretAsDoubles().fma(factor, x);
      }
      x = x.mul(sign);
      y.add(x).intoArray(plus, limb * LANES);
      y.sub(x).intoArray(minus, limb * LANES);
      xy.mul(sign).intoArray(t, limb * LANES);
      identityY = zero;
    }
  }

  @Override
  void scatter(double[] rows, int offset, int step, double[] a, int lane) {
    move(rows, offset, step, a, lane, LANES);
  }

  @Override
  void gather(double[] out, double[] rows, int[] offsets) {
    for (int lane = 0; lane < LANES; lane++) {
      move(out, lane, LANES, rows, offsets[lane], 1);
    }
  }

  @Override
  void copyLane(double[] table, int element, int to, double[] a, int from) {
    move(table, element * SLOTS + to, LANES, a, from, LANES);
  }

  /** Copies six limbs. Written out, so that two bounds checks cover them all. */
  private static void move(double[] out, int to, int outStep, double[] in, int from, int inStep) {
    out[to] = in[from];
    out[to + 5 * outStep] = in[from + 5 * inStep];
    out[to + outStep] = in[from + inStep];
    out[to + 2 * outStep] = in[from + 2 * inStep];
    out[to + 3 * outStep] = in[from + 3 * inStep];
    out[to + 4 * outStep] = in[from + 4 * inStep];
  }
}
