package org.quorate.group;

import java.util.List;
import java.util.stream.Stream;

/**
 * Public points that step together, each by one of a few fixed multiples of the base point. One
 * inversion a step gives them all a <i>name</i>: bits of (xy)^2, which an element shares only with
 * its negative. It takes variable time, and serves one thread.
 */
final class Herd<E> {
  /** Enough walkers to make the shared inversion a small part of a step. */
  static final int USUAL_SIZE = 288;

  final int size;

  /** After {@link #name}: 64 bits of each walker's name, and 51 others. */
  final long[] names;

  final long[] otherBits;

  private final Field<E> field;
  private final Edwards<E> edwards;
  private final Powers<E> powers;
  private final List<Extended<E>> walkers;
  private final List<E> scratch;

  /** Y + X, Y - X and 2dT of each stride. */
  private final List<E> strideRows;

  private final int[] offsets;
  private final long[] limbs = new long[Limbs.COUNT];

  /** A herd of at least {@code wanted} walkers, all at the identity. */
  static Herd<?> of(int wanted, long[] strides) {
    return new Herd<>(Group.active(), wanted, strides);
  }

  Herd(Backend<E> backend, int wanted, long[] strides) {
    field = backend.field;
    edwards = new Edwards<>(backend);
    powers = new Powers<>(field);
    int vectors = Math.ceilDiv(wanted, field.lanes);
    size = vectors * field.lanes;
    names = new long[size];
    otherBits = new long[size];
    offsets = new int[field.lanes];
    walkers = Stream.generate(() -> new Extended<>(backend)).limit(vectors).toList();
    scratch = Stream.generate(field::create).limit(vectors).toList();
    strideRows = Stream.generate(() -> field.createTable(strides.length)).limit(3).toList();

    Extended<E> stride = new Extended<>(backend);
    long[][] coordinates = Point.affineCoordinates(multiples(strides));
    for (int i = 0; i < strides.length; i++) {
      stride.put(0, coordinates[i]);
      edwards.prepare(stride);
      List<E> addend = List.of(edwards.plus, edwards.minus, edwards.scaledT);
      for (int row = 0; row < addend.size(); row++) {
        field.multiply(addend.get(row), addend.get(row), backend.one);
        field.scatter(strideRows.get(row), i * field.limbs, 1, addend.get(row), 0);
      }
    }
  }

  /** Returns each number, which may be negative, times the base point. */
  static Point[] multiples(long... numbers) {
    Sums sums = new Sums();
    for (long number : numbers) {
      Scalar magnitude = Scalar.of(Math.abs(number));
      sums.next().add(number < 0 ? magnitude.negate() : magnitude, FixedBase.BASE);
    }
    return sums.evaluate();
  }

  void place(int walker, Point point) {
    walkers.get(walker / field.lanes).put(walker % field.lanes, point.coordinates);
  }

  /** Fills {@link #names} and {@link #otherBits} for where the walkers are now. */
  void name() {
    for (int v = 0; v < walkers.size(); v++) {
      field.copy(scratch.get(v), walkers.get(v).z);
    }
    powers.invertAll(scratch);
    for (int v = 0; v < walkers.size(); v++) {
      E value = scratch.get(v);
      field.multiply(value, value, walkers.get(v).t);
      field.square(value, value);
      for (int lane = 0; lane < field.lanes; lane++) {
        field.get(value, lane, limbs, 0);
        Limbs.normalise(limbs);
        names[v * field.lanes + lane] = limbs[1] ^ limbs[2] << 13;
        otherBits[v * field.lanes + lane] = limbs[0];
      }
    }
  }

  /** Moves each walker by the stride whose number is at its index. */
  void step(int[] strideOf) {
    for (int v = 0; v < walkers.size(); v++) {
      for (int lane = 0; lane < field.lanes; lane++) {
        offsets[lane] = strideOf[v * field.lanes + lane] * field.limbs;
      }
      field.gather(edwards.plus, strideRows.get(0), offsets);
      field.gather(edwards.minus, strideRows.get(1), offsets);
      field.gather(edwards.scaledT, strideRows.get(2), offsets);
      edwards.addAffine(walkers.get(v));
    }
  }
}
