package org.quorate.group;

/**
 * The portable back end: one lane of {@link Limbs}.
 *
 * <p>Java has no 128-bit product, so the factors are shifted left by 13 bits between them. The high
 * word of their product is then floor(ab / 2^51), and the low word is ab mod 2^51, shifted.
 *
 * <p><b>Bounds.</b> At magnitude 4 a limb is below 2^53.01. The left factor is shifted by 9 bits,
 * to below 2^62.01. The right one is multiplied by at most 38 and shifted by 4, to below 2^62.3. A
 * column weighs at most 1 + 4 * 19 = 77 products, and the top one 5 * 19 = 95 once it wraps round,
 * so its high words add up to less than 95 * 2^55.02 < 2^61.6. With five low words below 2^51 that
 * is within the 2^62 that {@link Limbs#carry} takes.
 */
final class ScalarField extends Field<long[]> {
  static final ScalarField INSTANCE = new ScalarField();

  private static final int LEFT = 9;
  private static final int RIGHT = 4;

  private ScalarField() {
    super(1, Limbs.COUNT, Multiples.WINDOW);
  }

  @Override
  long[] allocate(int slots) {
    return new long[slots];
  }

  @Override
  void put(long[] out, int lane, long[] from, int offset) {
    for (int i = 0; i < Limbs.COUNT; i++) {
      out[i] = from[offset + i];
    }
  }

  @Override
  void get(long[] a, int lane, long[] to, int offset) {
    Limbs.carry(to, offset, a[0], a[1], a[2], a[3], a[4]);
  }

  @Override
  void multiply(long[] out, long[] a, long[] b) {
    long a0 = a[0] << LEFT;
    long a1 = a[1] << LEFT;
    long a2 = a[2] << LEFT;
    long a3 = a[3] << LEFT;
    long a4 = a[4] << LEFT;
    long b0 = b[0] << RIGHT;
    long b1 = b[1] << RIGHT;
    long b2 = b[2] << RIGHT;
    long b3 = b[3] << RIGHT;
    long b4 = b[4] << RIGHT;
    long w1 = 19 * b1;
    long w2 = 19 * b2;
    long w3 = 19 * b3;
    long w4 = 19 * b4;
    long c0 = lo(a0, b0) + lo(a1, w4) + lo(a2, w3) + lo(a3, w2) + lo(a4, w1);
    long c1 = hi(a0, b0) + hi(a1, w4) + hi(a2, w3) + hi(a3, w2) + hi(a4, w1);
    c1 += lo(a0, b1) + lo(a1, b0) + lo(a2, w4) + lo(a3, w3) + lo(a4, w2);
    long c2 = hi(a0, b1) + hi(a1, b0) + hi(a2, w4) + hi(a3, w3) + hi(a4, w2);
    c2 += lo(a0, b2) + lo(a1, b1) + lo(a2, b0) + lo(a3, w4) + lo(a4, w3);
    long c3 = hi(a0, b2) + hi(a1, b1) + hi(a2, b0) + hi(a3, w4) + hi(a4, w3);
    c3 += lo(a0, b3) + lo(a1, b2) + lo(a2, b1) + lo(a3, b0) + lo(a4, w4);
    long c4 = hi(a0, b3) + hi(a1, b2) + hi(a2, b1) + hi(a3, b0) + hi(a4, w4);
    c4 += lo(a0, b4) + lo(a1, b3) + lo(a2, b2) + lo(a3, b1) + lo(a4, b0);
    c0 += 19 * (hi(a0, b4) + hi(a1, b3) + hi(a2, b2) + hi(a3, b1) + hi(a4, b0));
    Limbs.carry(out, 0, c0, c1, c2, c3, c4);
  }

  @Override
  void square(long[] out, long[] a) {
    long a0 = a[0] << LEFT;
    long a1 = a[1] << LEFT;
    long a2 = a[2] << LEFT;
    long a3 = a[3] << LEFT;
    long a4 = a[4] << LEFT;
    long b0 = a[0] << RIGHT;
    long b1 = a[1] << RIGHT;
    long b2 = a[2] << RIGHT;
    long d1 = 2 * b1;
    long d2 = 2 * b2;
    long d3 = a[3] << (RIGHT + 1);
    long d4 = a[4] << (RIGHT + 1);
    long w3 = 19 * (a[3] << RIGHT);
    long w4 = 19 * (a[4] << RIGHT);
    long c0 = lo(a0, b0) + lo(a1, 2 * w4) + lo(a2, 2 * w3);
    long c1 = hi(a0, b0) + hi(a1, 2 * w4) + hi(a2, 2 * w3);
    c1 += lo(a0, d1) + lo(a2, 2 * w4) + lo(a3, w3);
    long c2 = hi(a0, d1) + hi(a2, 2 * w4) + hi(a3, w3);
    c2 += lo(a0, d2) + lo(a1, b1) + lo(a3, 2 * w4);
    long c3 = hi(a0, d2) + hi(a1, b1) + hi(a3, 2 * w4);
    c3 += lo(a0, d3) + lo(a1, d2) + lo(a4, w4);
    long c4 = hi(a0, d3) + hi(a1, d2) + hi(a4, w4);
    c4 += lo(a0, d4) + lo(a1, d3) + lo(a2, b2);
    c0 += 19 * (hi(a0, d4) + hi(a1, d3) + hi(a2, b2));
    Limbs.carry(out, 0, c0, c1, c2, c3, c4);
  }

  private static long lo(long left, long right) {
    return (left * right) >>> (LEFT + RIGHT);
  }

  private static long hi(long left, long right) {
    return Math.multiplyHigh(left, right);
  }

  @Override
  void combine(long[] out, int j, long[] a, int k, long[] b) {
    for (int i = 0; i < Limbs.COUNT; i++) {
      out[i] = j * a[i] + k * b[i];
    }
  }

  @Override
  void butterfly(long[] sum, long[] difference, int k, long[] a, long[] b) {
    for (int i = 0; i < Limbs.COUNT; i++) {
      long x = k * a[i];
      long y = b[i];
      sum[i] = x + y;
      difference[i] = x - y;
    }
  }

  @Override
  void select(long[] out, int mask, long[] ifZero, long[] ifOne) {
    long all = -(long) (mask & 1);
    for (int i = 0; i < Limbs.COUNT; i++) {
      out[i] = ifZero[i] ^ (all & (ifZero[i] ^ ifOne[i]));
    }
  }

  @Override
  void setDigit(long[] digits, int slot, int digit) {
    digits[slot] = digit;
  }

  @Override
  void weigh(long[] even, long[] odd, long[] digits, int offset) {
    for (int e = 0; e <= CHOICES; e++) {
      int positive = Limbs.zeroBit(digits[offset] - e);
      int negative = Limbs.zeroBit(digits[offset] + e);
      even[e] = positive | negative;
      odd[e] = (long) positive - negative;
    }
  }

  @Override
  void lookUp(long[] out, long[] table, int first, long[] weights) {
    weightedSum(out, table, first * Limbs.COUNT, Limbs.COUNT, 1, weights);
  }

  @Override
  void lookUpShared(
      long[] plus, long[] minus, long[] t, long[] table, long[] bits, int offset, int shift) {
    long[] even = createWeights();
    long[] odd = createWeights();
    t[0] = Digits.lowest(bits[offset] >>> shift, sharedWindow);
    weigh(even, odd, t, 0);
    int coordinate = CHOICES * Limbs.COUNT;
    weightedSum(minus, table, 0, 1, CHOICES, odd);
    weightedSum(plus, table, coordinate, 1, CHOICES, even);
    weightedSum(t, table, 2 * coordinate, 1, CHOICES, odd);
    butterfly(plus, minus, 1, plus, minus);
  }

  private static void weightedSum(
      long[] out, long[] table, int offset, int valueStep, int limbStep, long[] weights) {
    long c0 = weights[0];
    long c1 = 0;
    long c2 = 0;
    long c3 = 0;
    long c4 = 0;
    for (int e = 0; e < CHOICES; e++) {
      long weight = weights[e + 1];
      int at = offset + e * valueStep;
      c0 += weight * table[at];
      c1 += weight * table[at + limbStep];
      c2 += weight * table[at + 2 * limbStep];
      c3 += weight * table[at + 3 * limbStep];
      c4 += weight * table[at + 4 * limbStep];
    }
    out[0] = c0;
    out[1] = c1;
    out[2] = c2;
    out[3] = c3;
    out[4] = c4;
  }

  @Override
  void scatter(long[] rows, int offset, int step, long[] a, int lane) {
    for (int i = 0; i < Limbs.COUNT; i++) {
      rows[offset + i * step] = a[i];
    }
  }

  @Override
  void gather(long[] out, long[] rows, int[] offsets) {
    System.arraycopy(rows, offsets[0], out, 0, Limbs.COUNT);
  }

  @Override
  void copyLane(long[] table, int element, int to, long[] a, int from) {
    store(table, element, a);
  }
}
