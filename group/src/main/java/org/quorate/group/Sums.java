package org.quorate.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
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
  private record Term<B>(Scalar scalar, B base) {
    Digits digits(boolean halved) {
      return halved ? scalar.digitsOfHalf() : scalar.digits();
    }
  }

  private final List<Sum> sums = new ArrayList<>();

  /** Starts with no combinations. */
  public Sums() {}

  /** One linear combination, which starts as the identity. */
  public static final class Sum {
    private final List<Term<FixedBase>> fixed = new ArrayList<>();
    private final List<Term<Point>> variable = new ArrayList<>();
    private final List<Point> plain = new ArrayList<>();

    private final List<Point> halves = new ArrayList<>();

    private Sum() {}

    public Sum add(Scalar scalar, FixedBase base) {
      fixed.add(new Term<>(scalar, base));
      return this;
    }

    public Sum add(Scalar scalar, Point point) {
      variable.add(new Term<>(scalar, point));
      return this;
    }

    public Sum add(Point point) {
      plain.add(point);
      return this;
    }

    /** Adds the element of which this is half. */
    public Sum add(Half half) {
      halves.add(half.point);
      return this;
    }

    public Sum subtract(Point point) {
      return add(point.negate());
    }
  }

  /** Starts another combination. */
  public Sum next() {
    Sum sum = new Sum();
    sums.add(sum);
    return sum;
  }

  /**
   * Returns the value of each combination, in order. The time and the memory touched depend on the
   * number of terms and on which fixed bases they use, never on a scalar or a point.
   */
  public Point[] evaluate() {
    return evaluate(Group.active(), false);
  }

  /**
   * As {@link #evaluate}, and each value knows its encoding. That is several times cheaper than
   * encoding afterwards, for a combination in which every point has a scalar or is a {@link Half}.
   */
  public Point[] evaluateAndEncode() {
    return evaluateAndEncode(Group.active());
  }

  Point[] evaluateAndEncode(Backend<?> backend) {
    Point[] results = evaluate(backend, true);
    List<Point> halves = new ArrayList<>(results.length);
    for (int i = 0; i < results.length; i++) {
      if (sums.get(i).plain.isEmpty()) {
        halves.add(results[i]);
      }
    }
    Iterator<Point> doubles =
        Group.backendFor(backend, halves.size()).scratch().doubles.of(halves).iterator();
    for (int i = 0; i < results.length; i++) {
      if (sums.get(i).plain.isEmpty()) {
        results[i] = doubles.next();
      }
    }
    Point.rememberEncodings(Arrays.asList(results));
    return results;
  }

  /** With {@code halve}, it gives half of each combination that has no plain point. */
  Point[] evaluate(Backend<?> backend, boolean halve) {
    List<Comb.Terms> fixed = new ArrayList<>();
    List<List<ScaledPoint>> variable = new ArrayList<>();
    for (Sum sum : sums) {
      boolean halved = halve && sum.plain.isEmpty();
      if (!sum.fixed.isEmpty()) {
        List<Digits> scalars = new ArrayList<>(sum.fixed.size());
        List<FixedBase> bases = new ArrayList<>(sum.fixed.size());
        for (Term<FixedBase> term : sum.fixed) {
          scalars.add(term.digits(halved));
          bases.add(term.base);
        }
        fixed.add(new Comb.Terms(scalars, bases));
      }
      if (!sum.variable.isEmpty()) {
        variable.add(new ArrayList<>(sum.variable.size()));
        for (Term<Point> term : sum.variable) {
          variable.getLast().add(new ScaledPoint(term.digits(halved), term.base));
        }
      }
    }
    Point[] fixedParts = fixed.isEmpty() ? new Point[0] : backend.scratch().comb.evaluate(fixed);
    Point[] variableParts =
        variable.isEmpty() ? new Point[0] : Straus.evaluate(backend, variable, true);
    List<List<Point>> allParts = new ArrayList<>(sums.size());
    int nextFixed = 0;
    int nextVariable = 0;
    for (Sum sum : sums) {
      List<Point> parts = new ArrayList<>(sum.plain.size() + 2);
      parts.addAll(sum.plain);
      parts.addAll(sum.halves);
      if (!halve || !sum.plain.isEmpty()) {
        parts.addAll(sum.halves);
      }
      if (!sum.fixed.isEmpty()) {
        parts.add(fixedParts[nextFixed++]);
      }
      if (!sum.variable.isEmpty()) {
        parts.add(variableParts[nextVariable++]);
      }
      allParts.add(parts);
    }
    return Point.sumEach(backend, allParts);
  }
}
