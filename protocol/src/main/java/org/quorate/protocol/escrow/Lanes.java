package org.quorate.protocol.escrow;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import org.quorate.group.Scalar;
import org.quorate.protocol.masking.Mask;

/** Arithmetic on lists that have one scalar for each lane. */
public final class Lanes {
  private Lanes() {}

  static List<Scalar> zeros(int lanes) {
    return Collections.nCopies(lanes, Scalar.ZERO);
  }

  static List<Scalar> times(Scalar factor, List<Scalar> list) {
    return multiplyAdd(factor, list, zeros(list.size()));
  }

  /** factor * list + addend. */
  static List<Scalar> multiplyAdd(Scalar factor, List<Scalar> list, List<Scalar> addend) {
    List<Scalar> result = new ArrayList<>(list.size());
    for (int lane = 0; lane < list.size(); lane++) {
      result.add(factor.multiplyAdd(list.get(lane), addend.get(lane)));
    }
    return result;
  }

  static Scalar dot(List<Scalar> left, List<Scalar> right) {
    Scalar sum = Scalar.ZERO;
    for (int lane = 0; lane < left.size(); lane++) {
      sum = left.get(lane).multiplyAdd(right.get(lane), sum);
    }
    return sum;
  }

  /** The sum over some authorities of each one's weight times its mask. */
  public static Mask fold(
      List<Integer> authorities, List<Scalar> weights, IntFunction<Mask> masks) {
    List<Scalar> values = zeros(masks.apply(authorities.getFirst()).values().size());
    Scalar blinding = Scalar.ZERO;
    for (int j : authorities) {
      Mask mask = masks.apply(j);
      values = multiplyAdd(weights.get(j - 1), mask.values(), values);
      blinding = weights.get(j - 1).multiplyAdd(mask.blinding(), blinding);
    }
    return new Mask(values, blinding);
  }

  /** Run number {@code index} of a list that holds several runs of this length. */
  static <T> List<T> run(List<T> runs, int index, int lanes) {
    return runs.subList(index * lanes, (index + 1) * lanes);
  }
}
