package org.quorate.group;

import java.util.ArrayList;
import java.util.List;

/**
 * Tables of 1P to 8P, with another P in each lane, and the constant-time addition of the multiple
 * that a signed digit names. Scratch space for one thread.
 *
 * <p>A table holds the eight X, then the eight Y, then the eight 2dT and, unless it is affine, the
 * eight Z. Negation changes only the signs of X and T, so it costs nothing in the look-up.
 */
final class Multiples<E> {
  /** Bits of a scalar that one look-up consumes. */
  static final int WINDOW = 4;

  /** Look-ups for a whole scalar. */
  static final int WINDOWS = Math.ceilDiv(Digits.BITS, WINDOW);

  private static final int X = 0;
  private static final int Y = Field.CHOICES;
  private static final int T = 2 * Field.CHOICES;
  private static final int Z = 3 * Field.CHOICES;

  private final Backend<E> backend;
  private final Field<E> field;
  private final Edwards<E> edwards;
  private final E even;
  private final E odd;
  private final E z;

  Multiples(Backend<E> backend, Edwards<E> edwards) {
    this.backend = backend;
    this.edwards = edwards;
    field = backend.field;
    even = field.createWeights();
    odd = field.createWeights();
    z = field.create();
  }

  E createProjective() {
    return field.createTable(Z + Field.CHOICES);
  }

  /** Fills a table from {@link #createProjective}, using {@code multiple} as scratch. */
  void fillProjective(E table, Extended<E> p, Extended<E> multiple) {
    edwards.prepare(p);
    multiple.set(p);
    for (int e = 0; e < Field.CHOICES; e++) {
      if (e > 0) {
        edwards.addProjective(multiple, p.z);
      }
      storeAllButZ(table, e, multiple);
      field.store(table, Z + e, multiple.z);
    }
  }

  /** Returns the affine tables of p, 16p, 256p and so on. It overwrites {@code p}. */
  List<E> affineTables(Extended<E> p, int count) {
    List<Extended<E>> multiples = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      edwards.prepare(p);
      for (int e = 0; e < Field.CHOICES; e++) {
        Extended<E> multiple = new Extended<>(backend);
        if (e > 0) {
          multiple.set(multiples.getLast());
        }
        edwards.addProjective(multiple, p.z);
        multiples.add(multiple);
      }
      p.set(multiples.getLast());
      edwards.doubleRepeatedly(p, 1);
    }
    Extended.makeAffine(backend, multiples);
    List<E> tables = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      E table = field.createTable(Z);
      for (int e = 0; e < Field.CHOICES; e++) {
        storeAllButZ(table, e, multiples.get(i * Field.CHOICES + e));
      }
      tables.add(table);
    }
    return tables;
  }

  /** Adds to each lane of {@code sum} the multiple named by its digit, from {@code offset} on. */
  void addAffine(Extended<E> sum, E table, E digits, int offset) {
    lookUp(table, digits, offset);
    edwards.addAffine(sum);
  }

  /** As {@link #addAffine}, for a projective table. */
  void addProjective(Extended<E> sum, E table, E digits, int offset) {
    lookUp(table, digits, offset);
    field.lookUp(z, table, Z, even);
    edwards.addProjective(sum, z);
  }

  private void lookUp(E table, E digits, int offset) {
    field.weigh(even, odd, digits, offset);
    field.lookUp(edwards.minus, table, X, odd);
    field.lookUp(edwards.plus, table, Y, even);
    field.lookUp(edwards.scaledT, table, T, odd);
    field.butterfly(edwards.plus, edwards.minus, 1, edwards.plus, edwards.minus);
  }

  private void storeAllButZ(E table, int entry, Extended<E> p) {
    field.store(table, X + entry, p.x);
    field.store(table, Y + entry, p.y);
    field.multiply(z, p.t, backend.twiceD);
    field.store(table, T + entry, z);
  }
}
