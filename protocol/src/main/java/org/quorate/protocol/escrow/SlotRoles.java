package org.quorate.protocol.escrow;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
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
  private record Ratio(int above, int below) {}

  /** Ratios of distances between two of the points 0 to n. There are about 4,000 at most. */
  private static final Map<Ratio, Scalar> RATIOS = new ConcurrentHashMap<>();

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

  /** Lagrange(Nodes, node, at). */
  private Scalar lagrange(int node, int at) {
    Scalar weight = null;
    for (int anchor : anchors) {
      int other = anchor == node ? 0 : anchor;
      Scalar factor = ratio(at - other, node - other);
      weight = weight == null ? factor : weight.multiply(factor);
    }
    return Objects.requireNonNull(weight);
  }

  private static Scalar ratio(int above, int below) {
    return RATIOS.computeIfAbsent(
        new Ratio(above, below), _ -> Scalar.of(above).multiply(Scalar.of(below).invert()));
  }
}
