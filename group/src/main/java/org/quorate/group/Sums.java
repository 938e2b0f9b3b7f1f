package org.quorate.group;

import java.util.ArrayList;
import java.util.List;

/**
 * Many independent linear combinations, evaluated together so that they fill the vector lanes. For
 * one thread.
 *
 * <pre>{@code
 * Sums sums = new Sums();
 * sums.next().add(message, g).add(blinding, h);
 * sums.next().add(secret, theirKey);
 * Point[] results = sums.evaluate();
 * }</pre>
 */
public final class Sums {
  private final List<Sum> sums = new ArrayList<>();

  /** Starts with no combinations. */
  public Sums() {}

  /** One linear combination, which starts as the identity. */
  public static final class Sum {
    private final int index;
    private final List<Comb.Term> fixed = new ArrayList<>();
    private final List<ScaledPoint> variable = new ArrayList<>();
    private final List<Point> plain = new ArrayList<>();

    private Sum(int index) {
      this.index = index;
    }

    public Sum add(Scalar scalar, FixedBase base) {
      fixed.add(new Comb.Term(scalar, base));
      return this;
    }

    public Sum add(Scalar scalar, Point point) {
      variable.add(new ScaledPoint(scalar.digits(), point));
      return this;
    }

    public Sum add(Point point) {
      plain.add(point);
      return this;
    }

    public Sum subtract(Point point) {
      return add(point.negate());
    }
  }

  /** Starts another combination. */
  public Sum next() {
    Sum sum = new Sum(sums.size());
    sums.add(sum);
    return sum;
  }

  /**
   * Returns the value of each combination, in order. The time and the memory touched depend on the
   * number of terms and on which fixed bases they use, never on a scalar or a point.
   */
  public Point[] evaluate() {
    return evaluate(Group.active(), true);
  }

  Point[] evaluate(Backend<?> backend, boolean secret) {
    List<List<Comb.Term>> fixed = new ArrayList<>();
    List<List<ScaledPoint>> variable = new ArrayList<>();
    for (Sum sum : sums) {
      if (!sum.fixed.isEmpty()) {
        fixed.add(sum.fixed);
      }
      if (!sum.variable.isEmpty()) {
        variable.add(sum.variable);
      }
    }
    Point[] fixedParts = fixed.isEmpty() ? new Point[0] : backend.scratch().comb.evaluate(fixed);
    Point[] variableParts =
        variable.isEmpty() ? new Point[0] : Straus.evaluate(backend, variable, secret);
    Point[] results = new Point[sums.size()];
    int nextFixed = 0;
    int nextVariable = 0;
    for (Sum sum : sums) {
      List<Point> parts = new ArrayList<>(sum.plain);
      if (!sum.fixed.isEmpty()) {
        parts.add(fixedParts[nextFixed++]);
      }
      if (!sum.variable.isEmpty()) {
        parts.add(variableParts[nextVariable++]);
      }
      results[sum.index] = Point.sum(parts);
    }
    return results;
  }
}
