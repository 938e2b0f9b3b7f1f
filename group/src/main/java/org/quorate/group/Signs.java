package org.quorate.group;

/**
 * What depends on a value's one representative from 0 to p - 1, in constant time. A mask has one
 * bit per lane. Scratch space for one thread.
 */
final class Signs<E> {
  /** Lanes past this many hold no input, and are in no mask. */
  int used;

  private final Field<E> field;
  private final long[] limbs = new long[Limbs.COUNT];
  private final E negated;

  Signs(Field<E> field) {
    this.field = field;
    negated = field.create();
  }

  int negatives(E a) {
    return (field.zerosAndOdds(a) >>> field.lanes) & ((1 << used) - 1);
  }

  int zeros(E a) {
    return field.zerosAndOdds(a) & ((1 << used) - 1);
  }

  void negateWhere(int mask, E a) {
    field.negate(negated, a);
    field.select(a, mask, a, negated);
  }

  byte[] encode(E a, int lane) {
    field.get(a, lane, limbs, 0);
    Limbs.normalise(limbs);
    return Limbs.encode(limbs);
  }
}
