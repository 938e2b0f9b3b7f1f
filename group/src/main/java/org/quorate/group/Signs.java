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
    int mask = 0;
    for (int lane = 0; lane < used; lane++) {
      mask |= (int) (normalised(a, lane)[0] & 1) << lane;
    }
    return mask;
  }

  int zeros(E a) {
    int mask = 0;
    for (int lane = 0; lane < used; lane++) {
      long[] n = normalised(a, lane);
      mask |= Limbs.zeroBit(n[0] | n[1] | n[2] | n[3] | n[4]) << lane;
    }
    return mask;
  }

  void negateWhere(int mask, E a) {
    field.negate(negated, a);
    field.select(a, mask, a, negated);
  }

  byte[] encode(E a, int lane) {
    return Limbs.encode(normalised(a, lane));
  }

  private long[] normalised(E a, int lane) {
    field.get(a, lane, limbs, 0);
    Limbs.normalise(limbs);
    return limbs;
  }
}
