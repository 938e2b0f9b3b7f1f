package org.quorate.group;

import java.util.List;

/**
 * Tables of 1P to 8P, and the constant-time addition of the multiple that a signed digit names.
 * Scratch space for one thread.
 *
 * <p>A table holds the eight X, then the eight Y, then the eight 2dT. Negation changes only the
 * signs of X and T, so it costs nothing in the look-up. A <i>shared</i> table has one P for all
 * lanes, Z = 1, and as many multiples as its back end asks for. A <i>lanewise</i> table has another
 * P in each lane, and ends with the eight Z.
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

  /** Returns the shared table of affine multiples. */
  static <E> E shared(Backend<E> backend, List<Extended<long[]>> multiples) {
    Field<E> field = backend.field;
    E table = field.allocate(3 * field.sharedChoices * field.limbs);
    E element = field.create();
    long[] scaledT = new long[Limbs.COUNT];
    for (int e = 0; e < field.sharedChoices; e++) {
      Extended<long[]> multiple = multiples.get(e);
      ScalarField.INSTANCE.multiply(scaledT, multiple.t, Backend.SCALAR.twiceD);
      long[][] coordinates = {multiple.x, multiple.y, scaledT};
      for (int i = 0; i < coordinates.length; i++) {
        field.put(element, 0, coordinates[i], 0);
        field.scatter(
            table, i * field.sharedChoices * field.limbs + e, field.sharedChoices, element, 0);
      }
    }
    return table;
  }

  E createLanewise() {
    return field.createTable(Z + Field.CHOICES);
  }

  /** Fills a table from {@link #createLanewise}, using {@code multiple} as scratch. */
  void fillLanewise(E table, Extended<E> p, Extended<E> multiple) {
    edwards.prepare(p);
    multiple.set(p);
    for (int e = 0; e < Field.CHOICES; e++) {
      if (e > 0) {
        edwards.addProjective(multiple, p.z);
      }
      field.multiply(z, multiple.t, backend.twiceD);
      field.store(table, X + e, multiple.x);
      field.store(table, Y + e, multiple.y);
      field.store(table, T + e, z);
      field.store(table, Z + e, multiple.z);
    }
  }

  /** Adds to each lane of {@code sum} the multiple named by its digit, from {@code offset} on. */
  void addLanewise(Extended<E> sum, E table, E digits, int offset) {
    field.weigh(even, odd, digits, offset);
    field.lookUp(edwards.minus, table, X, odd);
    field.lookUp(edwards.plus, table, Y, even);
    field.lookUp(edwards.scaledT, table, T, odd);
    field.lookUp(z, table, Z, even);
    field.butterfly(edwards.plus, edwards.minus, 1, edwards.plus, edwards.minus);
    edwards.addProjective(sum, z);
  }
}
