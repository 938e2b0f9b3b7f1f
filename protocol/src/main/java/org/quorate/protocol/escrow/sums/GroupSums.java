package org.quorate.protocol.escrow.sums;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.definition.Lane;
import org.quorate.protocol.definition.Parameters;

/**
 * The weighted public sums of one authority's slots in one group. The lists have the group's lanes.
 *
 * @param commitment SumC_j
 * @param eph SumEph_jl
 * @param post Post_jl
 */
record GroupSums(List<Lane> lanes, Point commitment, List<Point> eph, List<Point> post) {
  static GroupSums of(Parameters parameters, SectionGroup group, IntFunction<SlotSums> ofBand) {
    Point commitment = Point.IDENTITY;
    Map<Lane, Scalar> posted = new HashMap<>();
    Map<Lane, Point> eph = new HashMap<>();
    Map<Lane, Point> enc = new HashMap<>();
    for (int band : group.bands()) {
      SlotSums slots = ofBand.apply(band);
      int weight = parameters.sections().bands().get(band).weight();
      List<Lane> own = parameters.shapeOfBand(band).ownLanes();
      commitment = commitment.add(times(weight, slots.commitment()));
      for (int l = 0; l < own.size(); l++) {
        posted.merge(own.get(l), Scalar.of(weight).multiply(slots.posted().get(l)), Scalar::add);
      }
      for (int l = 0; l < slots.eph().size(); l++) {
        eph.merge(own.get(l), times(weight, slots.eph().get(l)), Point::add);
        enc.merge(own.get(l), times(weight, slots.enc().get(l)), Point::add);
      }
    }
    Sums post = new Sums();
    List<Point> ephs = new ArrayList<>();
    for (Lane lane : group.lanes()) {
      ephs.add(eph.getOrDefault(lane, Point.IDENTITY));
      post.next()
          .add(posted.getOrDefault(lane, Scalar.ZERO), FixedBase.BASE)
          .add(enc.getOrDefault(lane, Point.IDENTITY));
    }
    return new GroupSums(group.lanes(), commitment, ephs, List.of(post.evaluate()));
  }

  private static Point times(int weight, Point point) {
    return weight == 1 ? point : point.multiply(Scalar.of(weight));
  }
}
