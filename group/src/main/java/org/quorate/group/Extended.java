package org.quorate.group;

import java.util.List;

/** One mutable curve point per lane, as (X : Y : Z : T) with XY = ZT, all of magnitude 1. */
final class Extended<E> {
  /** A point at rest is X, Y, Z and T as {@link Limbs}, at these offsets of one array. */
  static final int X = 0;

  static final int Y = Limbs.COUNT;
  static final int Z = 2 * Limbs.COUNT;
  static final int T = 3 * Limbs.COUNT;
  static final int LENGTH = 4 * Limbs.COUNT;

  final E x;
  final E y;
  final E z;
  final E t;
  private final Backend<E> backend;
  private final Field<E> field;

  /** Starts as the identity in every lane. */
  Extended(Backend<E> backend) {
    this.backend = backend;
    field = backend.field;
    x = field.create();
    y = field.create();
    z = field.create();
    t = field.create();
    field.copy(y, backend.one);
    field.copy(z, backend.one);
  }

  /** Scales every point to Z = 1, with one inversion between them. */
  static <E> void makeAffine(Backend<E> backend, List<Extended<E>> points) {
    Field<E> field = backend.field;
    new Powers<>(field).invertAll(points.stream().map(p -> p.z).toList());
    for (Extended<E> p : points) {
      field.multiply(p.x, p.x, p.z);
      field.multiply(p.y, p.y, p.z);
      field.multiply(p.t, p.t, p.z);
      field.copy(p.z, backend.one);
    }
  }

  void setIdentity() {
    field.copy(x, backend.zero);
    field.copy(y, backend.one);
    field.copy(z, backend.one);
    field.copy(t, backend.zero);
  }

  void set(Extended<E> other) {
    field.copy(x, other.x);
    field.copy(y, other.y);
    field.copy(z, other.z);
    field.copy(t, other.t);
  }

  void put(int lane, long[] coordinates) {
    field.put(x, lane, coordinates, X);
    field.put(y, lane, coordinates, Y);
    field.put(z, lane, coordinates, Z);
    field.put(t, lane, coordinates, T);
  }

  long[] get(int lane) {
    long[] coordinates = new long[LENGTH];
    field.get(x, lane, coordinates, X);
    field.get(y, lane, coordinates, Y);
    field.get(z, lane, coordinates, Z);
    field.get(t, lane, coordinates, T);
    return coordinates;
  }

  /** Copies lane {@code from} to lane {@code to} of a table that holds four elements a point. */
  void copyLaneTo(E table, int point, int to, int from) {
    field.copyLane(table, 4 * point, to, x, from);
    field.copyLane(table, 4 * point + 1, to, y, from);
    field.copyLane(table, 4 * point + 2, to, z, from);
    field.copyLane(table, 4 * point + 3, to, t, from);
  }

  /** Loads every lane from a table filled by {@link #copyLaneTo}. */
  void load(E table, int point) {
    field.load(x, table, 4 * point);
    field.load(y, table, 4 * point + 1);
    field.load(z, table, 4 * point + 2);
    field.load(t, table, 4 * point + 3);
  }
}
