package org.quorate.group;

/**
 * Decoding, encoding and the one-way map of RFC 9496, section 4, on every lane at once and in
 * constant time. Names follow the RFC. A mask has one bit per lane. Scratch space for one thread.
 */
final class Ristretto<E> {
  private final Backend<E> constants;
  private final Field<E> field;
  private final Powers<E> powers;
  private final long[] limbs = new long[Limbs.COUNT];
  private final E u1;
  private final E u2;
  private final E v;
  private final E w;
  private final E root;
  private final E check;
  private final E scratch;

  /** Lanes past this many hold no input, and their results are meaningless. */
  private int used;

  Ristretto(Backend<E> backend) {
    constants = backend;
    field = backend.field;
    powers = new Powers<>(field);
    u1 = field.create();
    u2 = field.create();
    v = field.create();
    w = field.create();
    root = field.create();
    check = field.create();
    scratch = field.create();
  }

  /**
   * Decodes {@code count} encodings, the first at {@code offset}, into the first lanes of {@code
   * out}, with Z = 1. Returns the mask of those that are valid.
   */
  int decode(Extended<E> out, byte[] packed, int offset, int count) {
    used = count;
    E s = out.x;
    int valid = 0;
    for (int lane = 0; lane < count; lane++) {
      int at = offset + lane * Point.BYTES;
      Limbs.decode(limbs, packed, at);
      int evenWithoutTopBit = ~(packed[at] | (packed[at + Point.BYTES - 1] >> 7));
      valid |= (Limbs.belowModulus(limbs) & evenWithoutTopBit) << lane;
      field.put(s, lane, limbs, 0);
    }
    field.square(w, s);
    field.butterfly(u2, u1, 1, constants.one, w);
    field.square(v, u1);
    field.square(w, u2);
    field.multiply(v, v, constants.d);
    field.combine(v, -1, v, -1, w);
    field.multiply(w, w, v);
    valid &= squareRootOfRatio(constants.one, w);

    field.multiply(u2, u2, root); // den_x
    field.multiply(v, v, root);
    field.multiply(v, v, u2); // den_y
    field.add(s, s, s);
    field.multiply(out.x, s, u2);
    negateWhere(negatives(out.x), out.x);
    field.multiply(out.y, u1, v);
    field.copy(out.z, constants.one);
    field.multiply(out.t, out.x, out.y);
    return valid & ~negatives(out.t) & ~zeros(out.y);
  }

  /** Returns the encodings of the first {@code count} lanes of {@code p}, which it overwrites. */
  byte[][] encode(Extended<E> p, int count) {
    used = count;
    field.butterfly(u1, w, 1, p.z, p.y);
    field.multiply(u1, u1, w);
    field.multiply(u2, p.x, p.y);
    field.square(w, u2);
    field.multiply(w, w, u1);
    squareRootOfRatio(constants.one, w);
    field.multiply(u1, u1, root); // den1
    field.multiply(u2, u2, root); // den2
    field.multiply(v, u1, u2);
    field.multiply(v, v, p.t); // z_inv

    field.multiply(w, v, p.t);
    int rotate = negatives(w);
    field.multiply(w, p.x, constants.sqrtMinusOne);
    field.multiply(root, p.y, constants.sqrtMinusOne);
    field.multiply(u1, u1, constants.invSqrtAMinusD);
    field.select(p.x, rotate, p.x, root);
    field.select(p.y, rotate, p.y, w);
    field.select(u2, rotate, u2, u1); // den_inv
    field.multiply(w, p.x, v);
    negateWhere(negatives(w), p.y);
    field.subtract(w, p.z, p.y);
    field.multiply(w, w, u2);
    negateWhere(negatives(w), w);

    byte[][] encodings = new byte[count][];
    for (int lane = 0; lane < count; lane++) {
      encodings[lane] = Limbs.encode(normalised(w, lane));
    }
    return encodings;
  }

  /** Maps the 32 bytes at {@code offset} to a point in the first lane of {@code out}. */
  void map(Extended<E> out, byte[] bytes, int offset) {
    used = 1;
    E t = out.t;
    E r = out.x;
    E c = out.y;
    E s = root;
    Limbs.decode(limbs, bytes, offset);
    field.put(t, 0, limbs, 0);
    field.square(r, t);
    field.multiply(r, r, constants.sqrtMinusOne);
    field.add(u1, r, constants.one);
    field.multiply(u1, u1, constants.oneMinusDSquared);
    field.multiply(v, r, constants.d);
    field.combine(v, -1, v, -1, constants.one);
    field.add(w, r, constants.d);
    field.multiply(v, v, w);
    int wasSquare = squareRootOfRatio(u1, v);

    // For a non-square the RFC wants sqrt(i u / v). The root so far squares to that or its
    // negation.
    field.multiply(w, u1, constants.sqrtMinusOne);
    field.add(w, w, check);
    field.multiply(u2, s, constants.sqrtMinusOne);
    field.select(s, zeros(w) & ~wasSquare, s, u2);
    negateWhere(negatives(s), s);
    field.multiply(w, s, t);
    negateWhere(~negatives(w), w);
    field.select(s, wasSquare, w, s);
    field.negate(c, constants.one);
    field.select(c, wasSquare, r, c);

    field.subtract(w, r, constants.one);
    field.multiply(w, w, c);
    field.multiply(w, w, constants.dMinusOneSquared);
    field.subtract(w, w, v);
    field.multiply(w, w, constants.sqrtAdMinusOne); // w1
    field.multiply(v, v, s);
    field.add(v, v, v); // w0
    field.square(s, s);
    field.butterfly(u2, u1, 1, constants.one, s); // w3, w2
    field.multiply(out.x, v, u2);
    field.multiply(out.y, u1, w);
    field.multiply(out.z, w, u2);
    field.multiply(out.t, v, u1);
  }

  /**
   * Returns the mask of lanes where {@code top / bottom} is a square, and leaves one of its two
   * roots in {@link #root}: decoding and encoding give the same result with either. In the other
   * lanes {@link #check} is {@code bottom * root^2}.
   */
  private int squareRootOfRatio(E top, E bottom) {
    field.square(check, bottom);
    field.multiply(root, check, bottom);
    field.multiply(root, root, top); // u v^3
    field.square(check, check);
    field.multiply(check, check, root); // u v^7
    powers.rootCandidate(check, check);
    field.multiply(root, root, check);
    field.square(check, root);
    field.multiply(check, check, bottom);
    field.subtract(scratch, check, top);
    int correct = zeros(scratch);
    field.add(scratch, check, top);
    int flipped = zeros(scratch);
    field.multiply(scratch, root, constants.sqrtMinusOne);
    field.select(root, flipped, root, scratch);
    return correct | flipped;
  }

  private void negateWhere(int mask, E a) {
    field.negate(scratch, a);
    field.select(a, mask, a, scratch);
  }

  private int negatives(E a) {
    int mask = 0;
    for (int lane = 0; lane < used; lane++) {
      mask |= (int) (normalised(a, lane)[0] & 1) << lane;
    }
    return mask;
  }

  private int zeros(E a) {
    int mask = 0;
    for (int lane = 0; lane < used; lane++) {
      long[] n = normalised(a, lane);
      mask |= Limbs.zeroBit(n[0] | n[1] | n[2] | n[3] | n[4]) << lane;
    }
    return mask;
  }

  private long[] normalised(E a, int lane) {
    field.get(a, lane, limbs, 0);
    Limbs.normalise(limbs);
    return limbs;
  }
}
