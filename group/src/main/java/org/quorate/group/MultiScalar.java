package org.quorate.group;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * One linear combination of any size, evaluated in variable time, so only for public data and batch
 * coefficients. A {@link Scalar#random128} coefficient, or its negation, costs half as much as a
 * full scalar. For one thread.
 */
public final class MultiScalar {
  private final List<ScaledPoint> variable = new ArrayList<>();
  private final IdentityHashMap<FixedBase, Scalar[]> fixed = new IdentityHashMap<>();

  /** Starts as the identity. */
  public MultiScalar() {}

  public MultiScalar add(Scalar scalar, Point point) {
    variable.add(new ScaledPoint(scalar.digits(), point));
    return this;
  }

  /** Terms on the same {@link FixedBase} object are merged, for one scalar addition each. */
  public MultiScalar add(Scalar scalar, FixedBase base) {
    Scalar[] total = total(base);
    total[0] = total[0].add(scalar);
    return this;
  }

  /** Adds the product of two scalars times the base. */
  public MultiScalar add(Scalar factor, Scalar scalar, FixedBase base) {
    Scalar[] total = total(base);
    total[0] = factor.multiplyAdd(scalar, total[0]);
    return this;
  }

  private Scalar[] total(FixedBase base) {
    return fixed.computeIfAbsent(base, _ -> new Scalar[] {Scalar.ZERO});
  }

  public Point evaluate() {
    return evaluate(Group.active());
  }

  /** Evaluates the combination, and says whether it is the identity. */
  public boolean isIdentity() {
    return evaluate().isIdentity();
  }

  Point evaluate(Backend<?> backend) {
    if (variable.size() > maxStrausTerms(backend)) {
      // In a large sum a fixed base takes fewer additions without its tables, and reads no memory.
      List<ScaledPoint> all = new ArrayList<>(variable.size() + fixed.size());
      all.addAll(variable);
      fixed.forEach((base, total) -> all.add(new ScaledPoint(total[0].digits(), base.affine())));
      return Pippenger.evaluate(backend, all);
    }
    List<Point> parts = new ArrayList<>();
    if (!variable.isEmpty()) {
      parts.add(Straus.evaluate(backend, List.of(variable), false)[0]);
    }
    if (!fixed.isEmpty()) {
      Comb.Terms terms = new Comb.Terms(new ArrayList<>(), new ArrayList<>());
      for (Map.Entry<FixedBase, Scalar[]> entry : fixed.entrySet()) {
        terms.scalars().add(entry.getValue()[0].digits());
        terms.bases().add(entry.getKey());
      }
      parts.add(backend.scratch().comb.evaluate(List.of(terms))[0]);
    }
    return Point.sum(parts);
  }

  /** Up to this many variable terms, building a table for each was measured to beat sorting. */
  private static int maxStrausTerms(Backend<?> backend) {
    return 8 + 3 * backend.field.lanes;
  }
}
