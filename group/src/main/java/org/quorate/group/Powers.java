package org.quorate.group;

import java.util.List;

/** Inverses and square roots in a {@link Field}, in constant time. Scratch space for one thread. */
final class Powers<E> {
  private final Field<E> field;
  private final List<E> a;
  private final List<E> b;
  private final List<E> c;

  /** How many of the elements in each list are in use. */
  private int count;

  Powers(Field<E> field) {
    this.field = field;
    a = List.of(field.create(), field.create());
    b = List.of(field.create(), field.create());
    c = List.of(field.create(), field.create());
  }

  /** Raises one or two elements to (p - 5) / 8 = 2^252 - 3. Comments count the exponent's ones. */
  void raise(List<E> x) {
    count = x.size();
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
    step(x, a, 2, x);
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
    field.copy(next, running);
    raise(List.of(next));
    step(List.of(next), List.of(next), 2, List.of(running));
    step(List.of(running), List.of(next), 1, List.of(running));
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
  private void step(List<E> out, List<E> x, int squarings, List<E> y) {
    E first = c.get(0);
    E second = c.get(1);
    for (int i = 0; i < count; i++) {
      field.square(c.get(i), x.get(i));
    }
    for (int i = 1; i < squarings; i++) {
      field.square(first, first);
      if (count == 2) {
        field.square(second, second);
      }
    }
    for (int i = 0; i < count; i++) {
      field.multiply(out.get(i), c.get(i), y.get(i));
    }
  }
}
