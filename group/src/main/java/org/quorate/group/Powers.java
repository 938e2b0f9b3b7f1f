package org.quorate.group;

import java.util.List;

/** Inverses and square roots in a {@link Field}, in constant time. Scratch space for one thread. */
final class Powers<E> {
  private final Field<E> field;
  private final E a;
  private final E b;
  private final E c;

  Powers(Field<E> field) {
    this.field = field;
    a = field.create();
    b = field.create();
    c = field.create();
  }

  /** Sets {@code out = x^((p - 5) / 8) = x^(2^252 - 3)}. Comments count the exponent's ones. */
  void rootCandidate(E out, E x) {
    step(a, x, 1, x); // 2
    step(b, a, 2, a); // 4
    step(a, b, 1, x); // 5
    step(a, a, 5, a); // 10
    step(b, a, 10, a); // 20
    step(b, b, 20, b); // 40
    step(a, b, 10, a); // 50
    step(b, a, 50, a); // 100
    step(b, b, 100, b); // 200
    step(a, b, 50, a); // 250
    step(out, a, 2, x);
  }

  /** Replaces each element, none of which may be zero, by its inverse, with one exponentiation. */
  void invertAll(List<E> elements) {
    E prefixes = field.createTable(elements.size());
    E running = field.create();
    E next = field.create();
    field.copy(running, elements.getFirst());
    for (int i = 1; i < elements.size(); i++) {
      field.store(prefixes, i, running);
      field.multiply(running, running, elements.get(i));
    }
    // p - 2 = 8 (2^252 - 3) + 3.
    rootCandidate(next, running);
    step(next, next, 2, running);
    step(running, next, 1, running);
    for (int i = elements.size() - 1; i > 0; i--) {
      E element = elements.get(i);
      field.load(next, prefixes, i);
      field.multiply(next, next, running);
      field.multiply(running, running, element);
      field.copy(element, next);
    }
    field.copy(elements.getFirst(), running);
  }

  /** Sets {@code out = x^(2^squarings) * y}. */
  private void step(E out, E x, int squarings, E y) {
    field.squareRepeatedly(c, x, squarings);
    field.multiply(out, c, y);
  }
}
