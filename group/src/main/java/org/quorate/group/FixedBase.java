package org.quorate.group;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A public point that is multiplied often enough to deserve a table. Thread-safe. The table is
 * built on first use and belongs to this object, so keep the object.
 */
public final class FixedBase {
  /** The standard generator. */
  public static final FixedBase BASE = of(Point.BASE);

  private record Tables(Backend<?> backend, List<?> rows) {}

  private final Point point;
  private volatile @Nullable Tables cached;
  private volatile @Nullable Point affine;

  private FixedBase(Point point) {
    this.point = point;
  }

  public static FixedBase of(Point point) {
    return new FixedBase(point);
  }

  public Point point() {
    return point;
  }

  /** Returns {@code scalar} times the point, in constant time. */
  public Point multiply(Scalar scalar) {
    Sums sums = new Sums();
    sums.next().add(scalar, this);
    return sums.evaluate()[0];
  }

  /** Returns the point with Z = 1. */
  Point affine() {
    Point known = affine;
    if (known == null) {
      known = new Point(Point.affineCoordinates(new Point[] {point})[0], true, null);
      affine = known;
    }
    return known;
  }

  /** Returns the {@link Comb} tables. Threads that race here build equal ones. */
  @SuppressWarnings({"unchecked", "ReferenceEquality"}) // The same back end has the same E.
  <E> List<E> tables(Backend<E> backend) {
    Tables known = cached;
    if (known == null || known.backend != backend) {
      known = new Tables(backend, Comb.tables(backend, point));
      cached = known;
    }
    return (List<E>) known.rows;
  }
}
