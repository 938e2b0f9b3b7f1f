package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Runs every formula on worst-case magnitudes in place of values. No formula branches on a value,
 * so this bounds the operands for all inputs, and {@link FieldTest} covers operands within the
 * bound.
 */
class MagnitudeTest {
  @Test
  void noOperandExceedsTheProvenMagnitude() {
    Magnitudes field = new Magnitudes();
    Backend<int[]> backend = new Backend<>("magnitudes", field);
    Scalar scalar = Scalar.of(7).invert();
    // Twice, since scratch space keeps what the first round left.
    for (int round = 0; round < 2; round++) {
      backend.scratch().codec.decode(new byte[3 * Point.BYTES]);
      backend.scratch().codec.encode(List.of(Point.BASE, Point.BASE, Point.BASE));
      new Ristretto<>(backend).map(new byte[Point.BYTES], 0);
      Extended.makeAffine(backend, List.of(new Extended<>(backend), new Extended<>(backend)));
      Sums sums = new Sums();
      sums.next().add(scalar, FixedBase.of(Point.BASE));
      sums.next().add(scalar, Point.BASE).add(scalar, Point.BASE);
      sums.evaluateAndEncode(backend);
      Pippenger.evaluate(backend, List.of(new ScaledPoint(scalar.digits(), Point.BASE)));
    }
    assertEquals(Field.MAX_MAGNITUDE, field.largest);
  }

  /** One lane, whose only limb is the element's magnitude. */
  private static final class Magnitudes extends Field<int[]> {
    int largest;

    Magnitudes() {
      super(1, 1, Multiples.WINDOW);
    }

    private void set(int[] out, int magnitude) {
      largest = Math.max(largest, magnitude);
      out[0] = magnitude;
    }

    @Override
    int[] allocate(int slots) {
      return new int[slots];
    }

    @Override
    void put(int[] out, int lane, long[] from, int offset) {
      set(out, 1);
    }

    @Override
    void get(int[] a, int lane, long[] to, int offset) {
      Arrays.fill(to, offset, offset + Limbs.COUNT, 0);
    }

    @Override
    void multiply(int[] out, int[] a, int[] b) {
      set(out, 1);
    }

    @Override
    void square(int[] out, int[] a) {
      set(out, 1);
    }

    @Override
    void combine(int[] out, int j, int[] a, int k, int[] b) {
      set(out, Math.abs(j) * a[0] + Math.abs(k) * b[0]);
    }

    @Override
    void butterfly(int[] sum, int[] difference, int k, int[] a, int[] b) {
      combine(sum, k, a, 1, b);
      set(difference, sum[0]);
    }

    @Override
    void select(int[] out, int mask, int[] ifZero, int[] ifOne) {
      set(out, Math.max(ifZero[0], ifOne[0]));
    }

    @Override
    void setDigit(int[] digits, int slot, int digit) {}

    @Override
    void weigh(int[] even, int[] odd, int[] digits, int offset) {}

    @Override
    void lookUp(int[] out, int[] table, int first, int[] weights) {
      set(out, Arrays.stream(table, first, first + CHOICES).reduce(1, Math::max));
    }

    @Override
    void lookUpShared(
        int[] plus, int[] minus, int[] t, int[] table, long[] bits, int offset, int shift) {
      set(t, Arrays.stream(table).reduce(1, Math::max));
      butterfly(plus, minus, 1, t, t);
    }

    @Override
    void scatter(int[] rows, int offset, int step, int[] a, int lane) {
      rows[offset] = a[0];
    }

    @Override
    void gather(int[] out, int[] rows, int[] offsets) {
      set(out, Arrays.stream(rows).reduce(0, Math::max));
    }

    @Override
    void copyLane(int[] table, int element, int to, int[] a, int from) {
      table[element] = a[0];
    }
  }
}
