package org.quorate.protocol.standby;

import java.util.ArrayList;
import java.util.List;
import org.quorate.group.MultiScalar;
import org.quorate.group.Point;
import org.quorate.group.Scalar;

/**
 * Each slot's C_j, as a polynomial in the ballot's x. It is left unevaluated, because a standby
 * slot's three terms cost far less inside a large multi-scalar multiplication than alone.
 *
 * @param points for each slot, the points that it carries, lowest power of x first
 */
public record Commitments(List<List<Point>> points, Scalar x) {
  /** Adds {@code factor} times C_j. */
  void addTo(MultiScalar sum, int authority, Scalar factor) {
    List<Point> own = points.get(authority - 1);
    Scalar power = factor;
    for (int degree = 0; degree < own.size(); degree++) {
      power = degree == 0 ? factor : power.multiply(x);
      sum.add(power, own.get(degree));
    }
  }

  /** Returns the sum of one authority's C_j over some ballots. */
  public static Point sum(List<Commitments> ballots, int authority) {
    List<Point> terms = new ArrayList<>(ballots.size() + 1);
    MultiScalar padded = new MultiScalar();
    for (Commitments ballot : ballots) {
      List<Point> own = ballot.points.get(authority - 1);
      if (own.size() == 1) {
        terms.add(own.getFirst());
      } else {
        ballot.addTo(padded, authority, Scalar.ONE);
      }
    }
    terms.add(padded.evaluate());
    return Point.sum(terms);
  }
}
