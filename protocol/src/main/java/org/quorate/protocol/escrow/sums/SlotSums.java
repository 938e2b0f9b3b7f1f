package org.quorate.protocol.escrow.sums;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.FieldCodec;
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
  static SlotSums of(int authority, int lanes, List<VerifiedEscrowBallot> ballots) {
    List<Scalar> posted = Collections.nCopies(lanes, Scalar.ZERO);
    List<Point> commitments = new ArrayList<>();
    List<VerifiedEscrowBallot> escrowed = new ArrayList<>();
    for (VerifiedEscrowBallot ballot : ballots) {
      posted = Sharing.plus(posted, ballot.posted(authority));
      if (ballot.ballot().slots().get(authority - 1).isFresh()) {
        commitments.add(ballot.commitment(authority));
      } else {
        escrowed.add(ballot);
      }
    }
    return new SlotSums(
        Point.sum(commitments),
        posted,
        sumByLane(escrowed, lanes, VerifiedEscrowBallot::eph),
        sumByLane(escrowed, lanes, ballot -> ballot.enc(authority)));
  }

  SlotSums plus(SlotSums other) {
    return new SlotSums(
        commitment.add(other.commitment),
        Sharing.plus(posted, other.posted),
        plus(eph, other.eph),
        plus(enc, other.enc));
  }

  static SlotSums read(ByteReader in, int lanes) {
    Point commitment = Points.read(in, 1).getFirst();
    List<Scalar> posted = FieldCodec.scalars(in, lanes);
    int escrowLanes = in.flag() ? lanes : 0;
    return new SlotSums(
        commitment, posted, Points.read(in, escrowLanes), Points.read(in, escrowLanes));
  }

  void write(ByteWriter out) {
    out.raw(commitment.encode()).raw(FieldCodec.encode(posted)).flag(!eph.isEmpty());
    Points.write(Points.write(out, eph), enc);
  }

  private static List<Point> sumByLane(
      List<VerifiedEscrowBallot> ballots,
      int lanes,
      Function<VerifiedEscrowBallot, List<Point>> field) {
    List<List<Point>> all = ballots.stream().map(field).toList();
    return IntStream.range(0, all.isEmpty() ? 0 : lanes)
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
