package org.quorate.group;

import java.util.ArrayList;
import java.util.List;

/**
 * Doubles points and encodes the doubles, in constant time. Scratch space for one thread.
 *
 * <p>Encoding a point takes a square root, which is some 260 products. For the double of a known
 * point that root is a quotient, so many points can share one inversion. The double of (X : Y : Z :
 * T) is (e / f, g / h), where e = 2XY, f = Z^2 + dT^2, g = Y^2 + X^2 and h = Z^2 - dT^2.
 */
final class Doubles<E> {
  /** Vectors that share an inversion. More would save little. */
  private static final int MAX_VECTORS = 32;

  /** One vector of points, between the two passes. */
  private final class Pending {
    final E e = field.create();
    final E f = field.create();
    final E g = field.create();
    final E h = field.create();

    /** e f g h, and then its inverse. */
    final E inverse = field.create();

    /** The lanes that hold the identity or nothing. They have no inverse. */
    int empty;
  }

  private final Backend<E> backend;
  private final Field<E> field;
  private final Powers<E> powers;
  private final Signs<E> signs;
  private final Extended<E> point;
  private final List<Pending> pending = new ArrayList<>();
  private final E zInverse;
  private final E tInverse;
  private final E w;

  Doubles(Backend<E> backend) {
    this.backend = backend;
    field = backend.field;
    powers = new Powers<>(field);
    signs = new Signs<>(field);
    point = new Extended<>(backend);
    zInverse = field.create();
    tInverse = field.create();
    w = field.create();
  }

  /** Returns twice each point, with its encoding. */
  List<Point> of(List<Point> halves) {
    List<Point> doubles = new ArrayList<>(halves.size());
    while (doubles.size() < halves.size()) {
      int left = halves.size() - doubles.size();
      int vectors = Math.min(MAX_VECTORS, Math.ceilDiv(left, field.lanes));
      List<E> inverses = new ArrayList<>(vectors);
      for (int i = 0; i < vectors; i++) {
        if (i == pending.size()) {
          pending.add(new Pending());
        }
        int first = doubles.size() + i * field.lanes;
        start(pending.get(i), halves.subList(first, Math.min(halves.size(), first + field.lanes)));
        inverses.add(pending.get(i).inverse);
      }
      powers.invertAll(inverses);
      for (int i = 0; i < vectors; i++) {
        finish(pending.get(i), Math.min(field.lanes, halves.size() - doubles.size()), doubles);
      }
    }
    return doubles;
  }

  private void start(Pending p, List<Point> halves) {
    signs.used = halves.size();
    for (int lane = 0; lane < halves.size(); lane++) {
      point.put(lane, halves.get(lane).coordinates);
    }
    field.multiply(p.e, point.x, point.y);
    field.add(p.e, p.e, p.e); // 2
    field.square(w, point.x);
    field.square(p.g, point.y);
    field.add(p.g, p.g, w); // 2
    field.square(w, point.t);
    field.multiply(w, w, backend.d);
    field.square(p.f, point.z);
    field.butterfly(p.f, p.h, 1, p.f, w); // 2, 2
    field.multiply(w, p.e, p.g);
    field.multiply(p.inverse, p.f, p.h);
    field.multiply(p.inverse, p.inverse, w);
    p.empty = signs.zeros(p.inverse) | -1 << halves.size();
    field.select(p.inverse, p.empty, p.inverse, backend.one);
  }

  private void finish(Pending p, int count, List<Point> doubles) {
    signs.used = count;
    field.multiply(point.x, p.e, p.h);
    field.multiply(point.y, p.g, p.f);
    field.multiply(point.z, p.f, p.h);
    field.multiply(point.t, p.e, p.g);
    field.multiply(zInverse, point.t, p.inverse);
    field.multiply(tInverse, point.z, p.inverse);

    // From here on it is the RFC's encoding, in terms of e, g and h.
    field.multiply(w, point.t, zInverse);
    int rotate = signs.negatives(w);
    field.negate(w, p.e);
    field.select(p.e, rotate, p.e, p.g);
    field.select(p.g, rotate, p.g, w);
    field.multiply(w, p.f, backend.sqrtMinusOne);
    field.select(p.h, rotate, p.h, w);
    field.multiply(w, p.h, p.e);
    field.multiply(w, w, zInverse);
    signs.negateWhere(signs.negatives(w), p.g);
    field.select(w, rotate, backend.invSqrtAMinusD, backend.sqrtMinusOne);
    field.multiply(w, w, tInverse);
    field.multiply(w, w, p.g);
    field.subtract(p.h, p.h, p.g); // 4
    field.multiply(w, w, p.h);
    field.select(w, p.empty, w, backend.zero);
    signs.negateWhere(signs.negatives(w), w);
    for (int lane = 0; lane < count; lane++) {
      doubles.add(new Point(point.get(lane), false, signs.encode(w, lane)));
    }
  }
}
