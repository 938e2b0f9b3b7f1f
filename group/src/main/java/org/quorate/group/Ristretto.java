package org.quorate.group;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decoding, encoding and the one-way map of RFC 9496, section 4, on every lane at once and in
 * constant time. Names follow the RFC. A mask has one bit per lane. Scratch space for one thread.
 *
 * <p>Decoding and encoding come in two halves. Between them, {@link Powers#raise} must be applied
 * to {@link #power}, unless it {@link #hasRoot}.
 */
final class Ristretto<E> {
  /** The points being decoded, encoded or mapped. */
  final Extended<E> point;

  final E power;

  /** Whether every lane was given its root, which has been checked. */
  boolean hasRoot;

  private final Backend<E> constants;
  private final Field<E> field;
  private final Signs<E> signs;
  private final long[] limbs = new long[Limbs.COUNT];
  private final E u1;
  private final E u2;
  private final E v;
  private final E w;
  private final E root;
  private final E check;
  private final E scratch;

  /** The lanes whose encoding is an even number below p. */
  private int canonical;

  Ristretto(Backend<E> backend) {
    constants = backend;
    field = backend.field;
    signs = new Signs<>(field);
    point = new Extended<>(backend);
    power = field.create();
    u1 = field.create();
    u2 = field.create();
    v = field.create();
    w = field.create();
    root = field.create();
    check = field.create();
    scratch = field.create();
  }

  /**
   * Starts on {@code count} encodings and any roots given for them, the first at {@code offset}.
   */
  void startDecoding(byte[] packed, byte @Nullable [] roots, int offset, int count) {
    signs.used = count;
    E s = point.x;
    canonical = 0;
    for (int lane = 0; lane < count; lane++) {
      int at = offset + lane * Point.BYTES;
      Limbs.decode(limbs, packed, at);
      int evenWithoutTopBit = ~(packed[at] | (packed[at + Point.BYTES - 1] >> 7));
      canonical |= (Limbs.belowModulus(limbs) & evenWithoutTopBit) << lane;
      field.put(s, lane, limbs, 0);
    }
    field.square(w, s);
    field.butterfly(u2, u1, 1, constants.one, w);
    field.square(v, u1);
    field.square(w, u2);
    field.multiply(v, v, constants.d);
    field.combine(v, -1, v, -1, w);
    field.multiply(w, w, v);
    hasRoot = roots != null && takeRoots(roots, offset);
    if (!hasRoot) {
      startRoot(constants.one, w);
    }
  }

  /** Whether w root^2 = 1 in every lane. Only the two true roots pass, and both decode alike. */
  private boolean takeRoots(byte[] roots, int offset) {
    for (int lane = 0; lane < signs.used; lane++) {
      Limbs.decode(limbs, roots, offset + lane * Point.BYTES);
      field.put(root, lane, limbs, 0);
    }
    field.square(check, root);
    field.multiply(check, check, w);
    field.subtract(check, check, constants.one);
    return Integer.bitCount(signs.zeros(check)) == signs.used;
  }

  /**
   * Leaves the results in {@link #point}, with Z = 1, and returns the mask of the valid ones. Roots
   * that it had to compute replace the given ones.
   */
  int finishDecoding(byte @Nullable [] roots, int offset) {
    int valid = hasRoot ? canonical : canonical & finishRoot(constants.one, w);
    for (int lane = 0; roots != null && !hasRoot && lane < signs.used; lane++) {
      System.arraycopy(
          signs.encode(root, lane), 0, roots, offset + lane * Point.BYTES, Point.BYTES);
    }
    field.multiply(u2, u2, root); // den_x
    field.multiply(v, v, root);
    field.multiply(v, v, u2); // den_y
    field.add(u2, u2, u2);
    field.multiply(point.x, point.x, u2);
    signs.negateWhere(signs.negatives(point.x), point.x);
    field.multiply(point.y, u1, v);
    field.copy(point.z, constants.one);
    field.multiply(point.t, point.x, point.y);
    return valid & ~signs.negatives(point.t) & ~signs.zeros(point.y);
  }

  /** Starts on at most one point per lane. */
  void startEncoding(List<Point> points) {
    signs.used = points.size();
    hasRoot = false;
    for (int lane = 0; lane < signs.used; lane++) {
      point.put(lane, points.get(lane).coordinates);
    }
    field.butterfly(u1, w, 1, point.z, point.y);
    field.multiply(u1, u1, w);
    field.multiply(u2, point.x, point.y);
    field.square(w, u2);
    field.multiply(w, w, u1);
    startRoot(constants.one, w);
  }

  /** Stores the encodings from index {@code first} on. */
  void finishEncoding(byte[][] encodings, int first) {
    finishRoot(constants.one, w);
    field.multiply(u1, u1, root); // den1
    field.multiply(u2, u2, root); // den2
    field.multiply(v, u1, u2);
    field.multiply(v, v, point.t); // z_inv

    field.multiply(w, v, point.t);
    int rotate = signs.negatives(w);
    field.multiply(w, point.x, constants.sqrtMinusOne);
    field.multiply(root, point.y, constants.sqrtMinusOne);
    field.multiply(u1, u1, constants.invSqrtAMinusD);
    field.select(point.x, rotate, point.x, root);
    field.select(point.y, rotate, point.y, w);
    field.select(u2, rotate, u2, u1); // den_inv
    field.multiply(w, point.x, v);
    signs.negateWhere(signs.negatives(w), point.y);
    field.subtract(w, point.z, point.y);
    field.multiply(w, w, u2);
    signs.negateWhere(signs.negatives(w), w);

    for (int lane = 0; lane < signs.used; lane++) {
      encodings[first + lane] = signs.encode(w, lane);
    }
  }

  /** Maps the 32 bytes at {@code offset} to a point. */
  Point map(byte[] bytes, int offset) {
    signs.used = 1;
    E t = point.t;
    E r = point.x;
    E c = point.y;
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
    startRoot(u1, v);
    new Powers<>(field).raise(List.of(power));
    int wasSquare = finishRoot(u1, v);

    // For a non-square the RFC wants sqrt(i u / v). The root so far squares to that or its
    // negation.
    field.multiply(w, u1, constants.sqrtMinusOne);
    field.add(w, w, check);
    field.multiply(u2, s, constants.sqrtMinusOne);
    field.select(s, signs.zeros(w) & ~wasSquare, s, u2);
    signs.negateWhere(signs.negatives(s), s);
    field.multiply(w, s, t);
    signs.negateWhere(~signs.negatives(w), w);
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
    field.multiply(point.x, v, u2);
    field.multiply(point.y, u1, w);
    field.multiply(point.z, w, u2);
    field.multiply(point.t, v, u1);
    return new Point(point.get(0));
  }

  /** Starts on the square root of u / v, which is u v^3 (u v^7)^((p - 5) / 8) up to a factor. */
  private void startRoot(E top, E bottom) {
    field.square(power, bottom);
    field.multiply(root, power, bottom);
    field.multiply(root, root, top);
    field.square(power, power);
    field.multiply(power, power, root);
  }

  /**
   * Returns the mask of lanes where {@code top / bottom} is a square, and leaves one of its two
   * roots in {@link #root}: decoding and encoding give the same result with either. In the other
   * lanes {@link #check} is {@code bottom * root^2}.
   */
  private int finishRoot(E top, E bottom) {
    field.multiply(root, root, power);
    field.square(check, root);
    field.multiply(check, check, bottom);
    field.subtract(scratch, check, top);
    int correct = signs.zeros(scratch);
    field.add(scratch, check, top);
    int flipped = signs.zeros(scratch);
    field.multiply(scratch, root, constants.sqrtMinusOne);
    field.select(root, flipped, root, scratch);
    return correct | flipped;
  }
}
