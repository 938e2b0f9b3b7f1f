package org.quorate.group;

/**
 * The group law of -x^2 + y^2 = 1 + d x^2 y^2 in the extended coordinates of Hisil, Wong, Carter
 * and Dawson. The formulas are complete, so no input needs a special case. Comments give {@link
 * Field} magnitudes. An instance is scratch space for one thread.
 */
final class Edwards<E> {
  /** The next addend, as Y + X, Y - X and 2dT: fill them, then call {@link #addAffine}. */
  final E plus;

  final E minus;
  final E scaledT;

  private final Backend<E> backend;
  private final Field<E> field;
  private final E e;
  private final E f;
  private final E g;
  private final E h;

  Edwards(Backend<E> backend) {
    this.backend = backend;
    field = backend.field;
    plus = field.create();
    minus = field.create();
    scaledT = field.create();
    e = field.create();
    f = field.create();
    g = field.create();
    h = field.create();
  }

  /** Makes {@code q} the next addend, apart from its Z. */
  void prepare(Extended<E> q) {
    field.butterfly(plus, minus, 1, q.y, q.x); // 2, 2
    field.multiply(scaledT, q.t, backend.twiceD);
  }

  /** Adds {@code q} to {@code p}, which must be another object. */
  void add(Extended<E> p, Extended<E> q) {
    prepare(q);
    addProjective(p, q.z);
  }

  /** Adds the prepared addend, whose Z is {@code z}, to {@code p}. */
  void addProjective(Extended<E> p, E z) {
    field.multiply(p.z, p.z, z);
    addAffine(p);
  }

  /** Adds the prepared addend, whose Z is 1, to {@code p}. The addend is left as it was. */
  void addAffine(Extended<E> p) {
    field.butterfly(h, e, 1, p.y, p.x); // 2, 2
    field.multiply(f, p.t, scaledT);
    field.multiply(h, h, plus);
    field.multiply(e, e, minus);
    field.butterfly(g, f, 2, p.z, f); // 3, 3
    field.butterfly(h, e, 1, h, e); // 2, 2
    field.multiply(p.z, f, g);
    field.multiply(p.x, e, f);
    field.multiply(p.y, g, h);
    field.multiply(p.t, e, h);
  }

  /** Sets {@code p} to the prepared addend, whose Z is 1, scaled by four. */
  void setAffine(Extended<E> p) {
    field.butterfly(h, e, 1, plus, minus); // 4, 4
    field.add(f, backend.one, backend.one);
    field.square(p.z, f);
    field.multiply(p.x, e, f);
    field.multiply(p.y, f, h);
    field.multiply(p.t, e, h);
  }

  /** Multiplies {@code p} by 2^times, for {@code times >= 1}. */
  void doubleRepeatedly(Extended<E> p, int times) {
    for (int i = 0; i < times; i++) {
      doubleWithoutT(p);
    }
    field.multiply(p.t, e, h);
  }

  private void doubleWithoutT(Extended<E> p) {
    field.add(e, p.x, p.y); // 2
    field.square(g, p.x);
    field.square(h, p.y);
    field.square(f, p.z);
    field.square(e, e);
    field.butterfly(h, g, 1, h, g); // 2, 2
    field.combine(f, 2, f, -1, g); // 4
    field.subtract(e, e, h); // 3
    field.multiply(p.y, g, h);
    field.multiply(p.x, e, f);
    field.multiply(p.z, f, g);
  }
}
