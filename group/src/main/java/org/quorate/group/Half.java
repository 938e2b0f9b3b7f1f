package org.quorate.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.base.Malformed;

/**
 * Half of an element, as the x and y of a point on the curve. Reading it takes no square root, and
 * nor does encoding a {@linkplain Sums.Sum#add(Half) sum} that has it.
 *
 * <p>Twice any point of the curve stands for an element, so a reader need only check the curve's
 * equation. A writer gives the one half of prime order. Any other would have a part of small order,
 * and that would show the lowest bits of the scalars from which it was computed.
 */
public final class Half {
  /** The length of x and y, each little-endian and below p. */
  public static final int BYTES = 2 * Point.BYTES;

  /** The factor that gives what {@link #encodeAll} takes. */
  public static final Scalar EIGHTH = Scalar.of(8).invert();

  /** It may stand for no element, so it never leaves this package. */
  final Point point;

  private Half(Point point) {
    this.point = point;
  }

  /** Encodes half of each element, given an eighth of it. It takes constant time. */
  public static List<byte[]> encodeAll(List<Point> eighths) {
    Scratch<long[]> scratch = Backend.SCALAR.scratch();
    Point[] halves = new Point[eighths.size()];
    for (int i = 0; i < halves.length; i++) {
      scratch.p.put(0, eighths.get(i).coordinates);
      scratch.edwards.doubleRepeatedly(scratch.p, 2);
      halves[i] = new Point(scratch.p.get(0));
    }
    List<byte[]> encoded = new ArrayList<>(halves.length);
    for (long[] affine : Point.affineCoordinates(halves)) {
      byte[] bytes = new byte[BYTES];
      write(affine, Extended.X, bytes, 0);
      write(affine, Extended.Y, bytes, Point.BYTES);
      encoded.add(bytes);
    }
    return encoded;
  }

  /**
   * Decodes exactly 64 bytes.
   *
   * @throws IllegalArgumentException unless they are the coordinates of a point on the curve
   */
  public static Half decode(byte[] bytes) {
    Lengths.exactly("half of a point", bytes, BYTES);
    return decode(bytes, 0);
  }

  /** The same for the 64 bytes at {@code offset}. */
  public static Half decode(byte[] bytes, int offset) {
    Lengths.within("half of a point", bytes, offset, BYTES);
    Backend<long[]> backend = Backend.SCALAR;
    Field<long[]> field = backend.field;
    Extended<long[]> p = backend.scratch().p;
    Extended<long[]> q = backend.scratch().q;
    int canonical = read(p.x, bytes, offset) & read(p.y, bytes, offset + Point.BYTES);
    field.copy(p.z, backend.one);
    field.multiply(p.t, p.x, p.y);
    // y^2 - x^2 - (1 + d t^2)
    field.square(q.x, p.x);
    field.square(q.y, p.y);
    field.square(q.t, p.t);
    field.multiply(q.t, q.t, backend.d);
    field.subtract(q.y, q.y, q.x); // 2
    field.add(q.t, q.t, backend.one); // 2
    field.subtract(q.y, q.y, q.t); // 4
    if ((canonical & field.zerosAndOdds(q.y)) == 0) {
      throw new Malformed("not the coordinates of a point on the curve");
    }
    return new Half(new Point(p.get(0), true, null));
  }

  /** The element of which this is half. */
  public Point twice() {
    return point.add(point);
  }

  /** Returns 1 if the coordinate is below p, else 0. */
  private static int read(long[] out, byte[] bytes, int offset) {
    Limbs.decode(out, bytes, offset);
    return Limbs.belowModulus(out) & (~bytes[offset + Point.BYTES - 1] >> 7) & 1;
  }

  private static void write(long[] coordinates, int from, byte[] out, int offset) {
    long[] limbs = Arrays.copyOfRange(coordinates, from, from + Limbs.COUNT);
    Limbs.normalise(limbs);
    System.arraycopy(Limbs.encode(limbs), 0, out, offset, Point.BYTES);
  }
}
