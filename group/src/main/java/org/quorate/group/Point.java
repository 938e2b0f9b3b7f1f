package org.quorate.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Malformed;

/**
 * An element of ristretto255 (RFC 9496). Immutable and thread-safe. Every operation takes the same
 * time for every element.
 *
 * <p>A point remembers its encoding once it has been decoded or encoded. The methods that take many
 * points are several times faster per point than those that take one.
 */
public final class Point {
  /** The length of an encoding. */
  public static final int BYTES = 32;

  /** The neutral element, whose encoding is all zeros. */
  public static final Point IDENTITY =
      new Point(new Extended<>(Backend.SCALAR).get(0), true, new byte[BYTES]);

  /** The standard generator. */
  public static final Point BASE =
      decode(
          HexFormat.of()
              .parseHex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76"));

  /** From this many points on, a sum is quicker in lanes. */
  private static final int MANY = 16;

  /** Laid out as {@link Extended} says. Never changed. */
  final long[] coordinates;

  /** Whether Z is known to be 1. */
  private final boolean affine;

  private volatile byte @Nullable [] encoding;

  Point(long[] coordinates) {
    this.coordinates = coordinates;
    affine = false;
  }

  Point(long[] coordinates, boolean affine, byte @Nullable [] encoding) {
    this.coordinates = coordinates;
    this.affine = affine;
    this.encoding = encoding;
  }

  /**
   * Decodes exactly 32 bytes.
   *
   * @throws IllegalArgumentException unless they are the canonical encoding of an element
   */
  public static Point decode(byte[] bytes) {
    Lengths.exactly("a point", bytes, BYTES);
    return decode(bytes, 0);
  }

  /**
   * Decodes the 32 bytes at {@code offset}.
   *
   * @throws IllegalArgumentException unless they are the canonical encoding of an element
   */
  public static Point decode(byte[] bytes, int offset) {
    Lengths.within("a point", bytes, offset, BYTES);
    Point point = decodeAll(Arrays.copyOfRange(bytes, offset, offset + BYTES))[0];
    if (point == null) {
      throw new Malformed("not the canonical encoding of a ristretto255 point");
    }
    return point;
  }

  /**
   * Decodes concatenated encodings, giving null for each one that is not canonical.
   *
   * @throws IllegalArgumentException if the length is not a multiple of 32
   */
  public static @Nullable Point[] decodeAll(byte[] packed) {
    if (packed.length % BYTES != 0) {
      throw new Malformed(packed.length + " bytes are not a whole number of points");
    }
    return decodePacked(packed, null);
  }

  /** Decodes each encoding, giving null for those of the wrong length or not canonical. */
  public static @Nullable Point[] decodeAll(List<byte[]> encodings) {
    return decodeAll(encodings, null);
  }

  /**
   * The same, for public points whose square roots another decoder may have found. Each is checked,
   * so no content of {@code roots} changes the result. True ones save four fifths of the time.
   *
   * @param roots 32 bytes for each encoding, or null. Afterwards it holds each valid point's root
   */
  public static @Nullable Point[] decodeAll(List<byte[]> encodings, byte @Nullable [] roots) {
    byte[] packed = new byte[Math.multiplyExact(encodings.size(), BYTES)];
    int at = 0;
    for (byte[] encoding : encodings) {
      if (encoding.length == BYTES) {
        System.arraycopy(encoding, 0, packed, at, BYTES);
      } else {
        packed[at] = 1; // No encoding is odd.
      }
      at += BYTES;
    }
    return decodePacked(packed, roots);
  }

  static @Nullable Point[] decodePacked(byte[] packed, byte @Nullable [] roots) {
    Lengths.same(packed.length, roots == null ? packed.length : roots.length);
    return Group.backendFor(packed.length / BYTES).scratch().codec.decode(packed, roots);
  }

  /**
   * Maps 64 uniform bytes, such as a SHA-512 hash, to an element whose discrete logarithm nobody
   * knows (RFC 9496, section 4.3.4).
   */
  public static Point fromUniformBytes(byte[] bytes) {
    Lengths.exactly("the input of hash-to-group", bytes, 2 * BYTES);
    Ristretto<long[]> ristretto = new Ristretto<>(Backend.SCALAR);
    return ristretto.map(bytes, 0).add(ristretto.map(bytes, BYTES));
  }

  /** Returns each point's encoding, which the point then remembers. */
  public static byte[][] encodeAll(Point... points) {
    return encodeAll(Arrays.asList(points));
  }

  /** Returns each point's encoding, which the point then remembers. */
  public static byte[][] encodeAll(List<Point> points) {
    rememberEncodings(points);
    byte[][] encodings = new byte[points.size()][];
    int i = 0;
    for (Point point : points) {
      encodings[i++] = point.encode();
    }
    return encodings;
  }

  static void rememberEncodings(List<Point> points) {
    List<Point> unknown = new ArrayList<>();
    for (Point point : points) {
      if (point.encoding == null) {
        unknown.add(point);
      }
    }
    byte[][] found = Group.backendFor(unknown.size()).scratch().codec.encode(unknown);
    for (int i = 0; i < found.length; i++) {
      unknown.get(i).encoding = found[i];
    }
  }

  /** Returns the canonical encoding, in a new array. */
  public byte[] encode() {
    return sharedEncoding().clone();
  }

  /** Writes the canonical encoding at {@code offset}. */
  public void encode(byte[] out, int offset) {
    System.arraycopy(sharedEncoding(), 0, out, offset, BYTES);
  }

  private byte[] sharedEncoding() {
    byte[] known = encoding;
    if (known == null) {
      known = Backend.SCALAR.scratch().codec.encode(List.of(this))[0];
      encoding = known;
    }
    return known;
  }

  /** Returns the sum of the points, which is the identity if there are none. */
  public static Point sum(List<Point> points) {
    Point total = null;
    for (Point point : points.size() < MANY ? points : laneSums(Group.active(), points)) {
      total = total == null ? point : total.add(point);
    }
    return total == null ? IDENTITY : total;
  }

  /** Returns the sum of each list. Those of two points go one to a lane. */
  static <E> Point[] sumEach(Backend<E> backend, List<List<Point>> lists) {
    Point[] sums = new Point[lists.size()];
    int[] pairs = new int[sums.length];
    int pairCount = 0;
    for (int i = 0; i < sums.length; i++) {
      if (lists.get(i).size() == 2) {
        pairs[pairCount++] = i;
      } else {
        sums[i] = sum(lists.get(i));
      }
    }
    Scratch<E> scratch = backend.scratch();
    for (int first = 0; first < pairCount; first += backend.field.lanes) {
      int used = Math.min(backend.field.lanes, pairCount - first);
      for (int lane = 0; lane < used; lane++) {
        scratch.p.put(lane, lists.get(pairs[first + lane]).getFirst().coordinates);
        scratch.q.put(lane, lists.get(pairs[first + lane]).getLast().coordinates);
      }
      scratch.edwards.add(scratch.p, scratch.q);
      for (int lane = 0; lane < used; lane++) {
        sums[pairs[first + lane]] = new Point(scratch.p.get(lane));
      }
    }
    return sums;
  }

  /** Deals the points to the lanes, and returns each lane's sum. */
  static <E> List<Point> laneSums(Backend<E> backend, List<Point> points) {
    Scratch<E> scratch = backend.scratch();
    int lanes = backend.field.lanes;
    scratch.p.setIdentity();
    for (int first = 0; first < points.size(); first += lanes) {
      for (int lane = 0; lane < lanes; lane++) {
        Point next = first + lane < points.size() ? points.get(first + lane) : IDENTITY;
        scratch.q.put(lane, next.coordinates);
      }
      scratch.edwards.add(scratch.p, scratch.q);
    }
    return IntStream.range(0, lanes).mapToObj(lane -> new Point(scratch.p.get(lane))).toList();
  }

  /**
   * Adds up points, of which number i + 1 weighs 2^width(i) times as much as number i. One lane
   * does that sooner than a vector.
   */
  static Point horner(List<long[]> coordinates, IntUnaryOperator width) {
    Scratch<long[]> scratch = Backend.SCALAR.scratch();
    scratch.p.put(0, coordinates.getLast());
    for (int i = coordinates.size() - 2; i >= 0; i--) {
      scratch.edwards.doubleRepeatedly(scratch.p, width.applyAsInt(i));
      scratch.q.put(0, coordinates.get(i));
      scratch.edwards.add(scratch.p, scratch.q);
    }
    return new Point(scratch.p.get(0));
  }

  public Point add(Point other) {
    Scratch<long[]> scratch = load(other);
    scratch.edwards.add(scratch.p, scratch.q);
    return new Point(scratch.p.get(0));
  }

  public Point subtract(Point other) {
    return add(other.negate());
  }

  public Point negate() {
    long[] negated = coordinates.clone();
    for (int i = 0; i < Limbs.COUNT; i++) {
      negated[Extended.X + i] *= -1;
      negated[Extended.T + i] *= -1;
    }
    return new Point(negated, affine, null);
  }

  /** Returns {@code ifOne} if {@code bit} is 1 and {@code ifZero} if it is 0, without a branch. */
  public static Point select(int bit, Point ifZero, Point ifOne) {
    long mask = -(long) (bit & 1);
    long[] chosen = ifZero.coordinates.clone();
    for (int i = 0; i < chosen.length; i++) {
      chosen[i] ^= mask & (chosen[i] ^ ifOne.coordinates[i]);
    }
    return new Point(chosen);
  }

  /** Returns {@code scalar} times this point. */
  public Point multiply(Scalar scalar) {
    return multiplyAll(scalar, new Point[] {this})[0];
  }

  /** Returns {@code scalar} times each point, with its encoding. */
  public static Point[] multiplyAll(Scalar scalar, Point[] points) {
    Scalar[] scalars = new Scalar[points.length];
    Arrays.fill(scalars, scalar);
    return multiplyAll(scalars, points);
  }

  /** Returns each scalar times the point at the same index, with its encoding. */
  public static Point[] multiplyAll(Scalar[] scalars, Point[] points) {
    Lengths.same(scalars.length, points.length);
    Sums sums = new Sums();
    for (int i = 0; i < points.length; i++) {
      sums.next().add(scalars[i], points[i]);
    }
    return sums.evaluateAndEncode();
  }

  public boolean isIdentity() {
    return equals(IDENTITY);
  }

  /** Compares group elements (RFC 9496, section 4.3.3), whatever their coordinates. */
  @Override
  public boolean equals(@Nullable Object other) {
    if (!(other instanceof Point that)) {
      return false;
    }
    Scratch<long[]> scratch = load(that);
    Extended<long[]> p = scratch.p;
    Extended<long[]> q = scratch.q;
    return (equalProducts(p.x, q.y, p.y, q.x) | equalProducts(p.y, q.y, p.x, q.x)) == 1;
  }

  private static int equalProducts(long[] a, long[] b, long[] c, long[] d) {
    ScalarField field = ScalarField.INSTANCE;
    long[] left = field.create();
    long[] right = field.create();
    field.multiply(left, a, b);
    field.multiply(right, c, d);
    field.subtract(right, right, left);
    field.get(right, 0, left, 0);
    Limbs.normalise(left);
    return Limbs.zeroBit(left[0] | left[1] | left[2] | left[3] | left[4]);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sharedEncoding());
  }

  /** Never shows the value, since a Diffie-Hellman result is a point too. */
  @Override
  public String toString() {
    return "Point[hidden]";
  }

  /** Returns the scalar back end's scratch space, with this point as p and the other as q. */
  private Scratch<long[]> load(Point other) {
    Scratch<long[]> scratch = Backend.SCALAR.scratch();
    scratch.p.put(0, coordinates);
    scratch.q.put(0, other.coordinates);
    return scratch;
  }

  Extended<long[]> unpack() {
    Extended<long[]> unpacked = new Extended<>(Backend.SCALAR);
    unpacked.put(0, coordinates);
    return unpacked;
  }

  /** Returns coordinates with Z = 1 for each point. Decoded points have them already. */
  static long[][] affineCoordinates(Point[] points) {
    List<Extended<long[]>> scaled = new ArrayList<>();
    for (Point point : points) {
      if (!point.affine) {
        scaled.add(point.unpack());
      }
    }
    if (!scaled.isEmpty()) {
      Extended.makeAffine(Backend.SCALAR, scaled);
    }
    long[][] result = new long[points.length][];
    int next = 0;
    for (int i = 0; i < points.length; i++) {
      result[i] = points[i].affine ? points[i].coordinates : scaled.get(next++).get(0);
    }
    return result;
  }
}
