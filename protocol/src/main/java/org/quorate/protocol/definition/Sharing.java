package org.quorate.protocol.definition;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.quorate.group.Scalar;

/**
 * Packing of answers into lanes, and Shamir sharing of each lane.
 *
 * <p>Shares are listed by authority and then by lane. A polynomial's coefficients 1 to t - 1 are
 * listed by degree and then by lane.
 */
public final class Sharing {
  private final Parameters parameters;
  private final int lanes;
  private final BallotShape shape;

  /** The Lagrange weights of authorities 1..t: first at 0, then at t+1..n. */
  private final List<List<Scalar>> lagrange = new ArrayList<>();

  public Sharing(Parameters parameters) {
    this(parameters.allPapers());
  }

  Sharing(BallotShape shape) {
    this.shape = shape;
    parameters = shape.parameters();
    lanes = shape.lanes();
    List<Integer> first = IntStream.rangeClosed(1, parameters.threshold()).boxed().toList();
    lagrange.add(lagrange(first, 0));
    for (int p = parameters.threshold() + 1; p <= parameters.authorities(); p++) {
      lagrange.add(lagrange(first, p));
    }
  }

  /** Returns the answers as the scalars 0 and 1. */
  public static List<Scalar> bits(boolean[] answers) {
    List<Scalar> bits = new ArrayList<>(answers.length);
    for (boolean answer : answers) {
      bits.add(Scalar.of(answer ? 1 : 0));
    }
    return bits;
  }

  /** Returns the term-by-term sum of two lists of one length. */
  public static List<Scalar> plus(List<Scalar> left, List<Scalar> right) {
    List<Scalar> sum = new ArrayList<>(left.size());
    for (int i = 0; i < left.size(); i++) {
      sum.add(left.get(i).add(right.get(i)));
    }
    return sum;
  }

  /** Returns the term-by-term difference of two lists of one length. */
  public static List<Scalar> minus(List<Scalar> left, List<Scalar> right) {
    List<Scalar> difference = new ArrayList<>(left.size());
    for (int i = 0; i < left.size(); i++) {
      difference.add(left.get(i).subtract(right.get(i)));
    }
    return difference;
  }

  /**
   * pack(x): one scalar per answer becomes one per lane, the first lowest. Later bits are left out.
   */
  public List<Scalar> pack(List<Scalar> digits) {
    return shape.pack(digits);
  }

  /** Reads each answer's count out of the lanes' sums, which are public by then. */
  public List<Long> unpack(List<Scalar> packed) {
    int bits = parameters.digitBits();
    List<Long> counts = new ArrayList<>();
    for (int q = 0; q < parameters.answers(); q++) {
      BigInteger lane = packed.get(q / parameters.answersPerLane()).toBigInteger();
      long shifted = lane.shiftRight(bits * (q % parameters.answersPerLane())).longValue();
      counts.add(shifted & ((1L << bits) - 1));
    }
    return counts;
  }

  /** How many coefficients a sharing has beside its constants. */
  public static int coefficients(Parameters parameters) {
    return (parameters.threshold() - 1) * parameters.lanes();
  }

  /** Returns every authority's share of each lane's constant. */
  public List<Scalar> share(List<Scalar> constants, List<Scalar> coefficients) {
    List<Scalar> shares = new ArrayList<>(parameters.authorities() * lanes);
    for (int j = 1; j <= parameters.authorities(); j++) {
      Scalar x = Scalar.of(j);
      for (int lane = 0; lane < lanes; lane++) {
        Scalar value = coefficients.get(coefficients.size() - lanes + lane);
        for (int degree = parameters.threshold() - 2; degree >= 1; degree--) {
          value = value.multiplyAdd(x, coefficients.get((degree - 1) * lanes + lane));
        }
        shares.add(value.multiplyAdd(x, constants.get(lane)));
      }
    }
    return shares;
  }

  /** Returns the shares of zero, which change a sharing and not what it shares. */
  public List<Scalar> shareZero(List<Scalar> coefficients) {
    return share(Collections.nCopies(lanes, Scalar.ZERO), coefficients);
  }

  /** Returns all shares of the polynomials with these values at t points, 0 being the constant. */
  public List<Scalar> through(Map<Integer, List<Scalar>> known) {
    List<Scalar> shares = new ArrayList<>();
    for (int j = 1; j <= parameters.authorities(); j++) {
      shares.addAll(at(j, known));
    }
    return shares;
  }

  /** Returns each lane's value at x, from its values at t points. */
  public List<Scalar> at(int x, Map<Integer, List<Scalar>> known) {
    List<Integer> points = List.copyOf(known.keySet());
    return combine(lagrange(points, x), known.values().stream().flatMap(List::stream).toList());
  }

  /** Returns authority j's part of a list of shares. */
  public List<Scalar> of(int authority, List<Scalar> shares) {
    return shares.subList((authority - 1) * lanes, authority * lanes);
  }

  /** Returns each lane's sum of weight times share, over the shares of some authorities. */
  public List<Scalar> combine(List<Scalar> weights, List<Scalar> shares) {
    List<Scalar> sums = new ArrayList<>(lanes);
    for (int lane = 0; lane < lanes; lane++) {
      Scalar sum = Scalar.ZERO;
      for (int i = 0; i < weights.size(); i++) {
        sum = weights.get(i).multiplyAdd(shares.get(i * lanes + lane), sum);
      }
      sums.add(sum);
    }
    return sums;
  }

  /**
   * w: for random g_p (p = t+1..n), weights that reconstruct any valid sharing and turn any other
   * into noise.
   */
  public List<Scalar> weights(List<Scalar> g) {
    List<Scalar> weights = new ArrayList<>(parameters.authorities());
    for (int j = 0; j < parameters.threshold(); j++) {
      Scalar weight = lagrange.getFirst().get(j);
      for (int p = 0; p < g.size(); p++) {
        weight = weight.subtract(g.get(p).multiply(lagrange.get(p + 1).get(j)));
      }
      weights.add(weight);
    }
    weights.addAll(g);
    return weights;
  }

  /** Returns the weights that give a polynomial's value at {@code at} from those at the points. */
  public static List<Scalar> lagrange(List<Integer> points, int at) {
    List<Scalar> weights = new ArrayList<>(points.size());
    for (int j : points) {
      Scalar above = Scalar.ONE;
      Scalar below = Scalar.ONE;
      for (int other : points) {
        if (other != j) {
          above = above.multiply(Scalar.of(at - other));
          below = below.multiply(Scalar.of(j - other));
        }
      }
      weights.add(above.multiply(below.invert()));
    }
    return weights;
  }
}
