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

  /** Wide tables take about as long to build as they save over this many short sums. */
  private static final int USES_BEFORE_WIDE = 16;

  private record Tables(Backend<?> backend, boolean wide, List<?> tables) {}

  private final Point point;
  private volatile @Nullable Tables cached;

  /** Threads may race and lose counts, which only delays the wide tables. */
  private int shortUses;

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

  /** Counts one use in a short sum, and says whether there have been enough for wide tables. */
  boolean earnsWideTables() {
    return shortUses >= USES_BEFORE_WIDE || ++shortUses >= USES_BEFORE_WIDE;
  }

  /** Returns the {@link Comb} tables. A wide comb's first table is the narrow comb's only one. */
  @SuppressWarnings({"unchecked", "ReferenceEquality"}) // The same back end has the same E.
  <E> List<E> tables(Backend<E> backend, boolean wide) {
    Tables known = cached;
    if (known == null || known.backend != backend || (wide && !known.wide)) {
      known = new Tables(backend, wide, new Comb<>(backend).tables(point, wide));
      cached = known;
    }
    return (List<E>) known.tables;
  }
}
