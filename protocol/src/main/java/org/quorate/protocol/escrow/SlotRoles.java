package org.quorate.protocol.escrow;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.Mask;

/**
 * Each authority's part in one ballot. Each list is ascending.
 *
 * @param anchors the t - 1 lowest fresh slots, whose masked shares are zero
 * @param written the other fresh slots
 */
public record SlotRoles(
    List<Integer> fresh, List<Integer> anchors, List<Integer> written, List<Integer> escrow) {
  /** The inverse of each distance between two of the points 0 to n. */
  private static final List<Scalar> INVERSES =
      IntStream.rangeClosed(1, Parameters.MAX_AUTHORITIES)
          .mapToObj(distance -> Scalar.of(distance).invert())
          .toList();

  public static SlotRoles of(Parameters parameters, List<Slot> slots) {
    List<Integer> fresh = Slot.authorities(slots, Slot.Kind.FRESH);
    int anchors = parameters.threshold() - 1;
    return new SlotRoles(
        fresh,
        fresh.subList(0, anchors),
        fresh.subList(anchors, fresh.size()),
        Slot.authorities(slots, Slot.Kind.ESCROW));
  }

  public boolean hasEscrow() {
    return !escrow.isEmpty();
  }

  /**
   * Through(constant, masks)(at): the polynomial with this constant that is minus the mask at each
   * anchor.
   */
  List<Scalar> through(List<Scalar> constant, IntFunction<Mask> masks, int at) {
    List<Scalar> value = Lanes.times(lagrange(0, at), constant);
    for (int j : anchors) {
      value = Lanes.multiplyAdd(lagrange(j, at).negate(), masks.apply(j).values(), value);
    }
    return value;
  }

  /** Lagrange(Nodes, node, at), with no inversion. */
  private Scalar lagrange(int node, int at) {
    Scalar weight = node == 0 ? Scalar.ONE : ratio(at, node);
    for (int other : anchors) {
      if (other != node) {
        weight = weight.multiply(ratio(at - other, node - other));
      }
    }
    return weight;
  }

  private static Scalar ratio(int above, int below) {
    return Scalar.of(below < 0 ? -above : above).multiply(INVERSES.get(Math.abs(below) - 1));
  }
}
