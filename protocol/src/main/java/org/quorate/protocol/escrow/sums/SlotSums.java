package org.quorate.protocol.escrow.sums;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.escrow.Shares;
import org.quorate.protocol.escrow.SlotRoles;
import org.quorate.protocol.escrow.VerifiedEscrowBallot;

/**
 * The public sums of one authority's slots, over ballots of one band. Each list has the band's own
 * lanes, and no weight is applied yet.
 *
 * @param commitment the sum of C_j over its fresh slots
 * @param posted the sum of y_j less the offset, over all the ballots
 * @param eph the sum of Eph over its escrow slots; empty if it has none
 * @param enc the sum of Enc_j; likewise
 */
record SlotSums(Point commitment, List<Scalar> posted, List<Point> eph, List<Point> enc) {
  /** Each authority's sums, over ballots that all have the same slots in escrow. */
  static List<SlotSums> of(int lanes, List<VerifiedEscrowBallot> ballots) {
    SlotRoles roles = ballots.getFirst().roles();
    List<Scalar> offset = addUp(ballots, ballot -> ballot.offset().values());
    Shares shares =
        new Shares(addUp(ballots, ballot -> ballot.ballot().shares().written()), List.of());
    List<Point> eph =
        roles.hasEscrow() ? sumByLane(ballots, lanes, VerifiedEscrowBallot::eph) : List.of();
    IntFunction<SlotSums> ofAuthority =
        j -> {
          List<Scalar> posted = Sharing.minus(shares.masked(roles, j), offset);
          if (roles.escrow().contains(j)) {
            List<Point> enc = sumByLane(ballots, lanes, ballot -> ballot.enc(j));
            return new SlotSums(Point.IDENTITY, posted, eph, enc);
          }
          List<Point> commitments = ballots.stream().map(ballot -> ballot.commitment(j)).toList();
          return new SlotSums(Point.sum(commitments), posted, List.of(), List.of());
        };
    int authorities = roles.fresh().size() + roles.escrow().size();
    return IntStream.rangeClosed(1, authorities).mapToObj(ofAuthority).toList();
  }

  private static List<Scalar> addUp(
      List<VerifiedEscrowBallot> ballots, Function<VerifiedEscrowBallot, List<Scalar>> field) {
    return ballots.stream().map(field).reduce(Sharing::plus).orElseThrow();
  }

  SlotSums plus(SlotSums other) {
    return new SlotSums(
        commitment.add(other.commitment),
        Sharing.plus(posted, other.posted),
        plus(eph, other.eph),
        plus(enc, other.enc));
  }

  private static List<Point> sumByLane(
      List<VerifiedEscrowBallot> ballots,
      int lanes,
      Function<VerifiedEscrowBallot, List<Point>> field) {
    List<List<Point>> all = ballots.stream().map(field).toList();
    return IntStream.range(0, lanes)
        .mapToObj(lane -> Point.sum(all.stream().map(points -> points.get(lane)).toList()))
        .toList();
  }

  private static List<Point> plus(List<Point> left, List<Point> right) {
    if (left.isEmpty() || right.isEmpty()) {
      return left.isEmpty() ? right : left;
    }
    return Points.plus(left, right);
  }
}
