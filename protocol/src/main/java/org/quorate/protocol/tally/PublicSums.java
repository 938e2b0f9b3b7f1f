package org.quorate.protocol.tally;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.base.ByteWriter;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.standby.Commitments;
import org.quorate.protocol.standby.VerifiedStandbyBallot;

/**
 * What anyone can add up: each authority's sum of C_j and of y_j. Sums over disjoint sets of
 * ballots merge, in any order. The caller adds each ballot once. Not thread-safe.
 */
public final class PublicSums {
  private final Parameters parameters;
  private final Point[] commitments;
  private List<Scalar> shares;
  private long ballots;

  /** The sums of no ballots. */
  public PublicSums(Parameters parameters) {
    this.parameters = parameters;
    commitments = new Point[parameters.authorities()];
    Arrays.fill(commitments, Point.IDENTITY);
    shares = Collections.nCopies(parameters.authorities() * parameters.lanes(), Scalar.ZERO);
  }

  public static PublicSums decode(Parameters parameters, byte[] bytes) {
    return Format.PUBLIC_SUMS.read(
        bytes,
        in -> {
          PublicSums sums = new PublicSums(parameters);
          sums.add(
              in.u64(),
              in.list(parameters.authorities(), _ -> Point.decode(in.bytes32())),
              FieldCodec.scalars(in, sums.shares.size()));
          return sums;
        });
  }

  public byte[] encode() {
    ByteWriter out = Format.PUBLIC_SUMS.writer().u64(ballots);
    return out.raw(List.of(Point.encodeAll(commitments))).raw(FieldCodec.encode(shares)).bytes();
  }

  public void add(List<VerifiedBallot> any) {
    List<VerifiedStandbyBallot> verified =
        any.stream().map(VerifiedStandbyBallot.class::cast).toList();
    List<Commitments> all = verified.stream().map(VerifiedStandbyBallot::commitments).toList();
    for (int j = 1; j <= commitments.length; j++) {
      commitments[j - 1] = commitments[j - 1].add(Commitments.sum(all, j));
    }
    verified.forEach(ballot -> shares = Sharing.plus(shares, ballot.ballot().shares()));
    ballots += verified.size();
  }

  public void merge(PublicSums other) {
    if (!other.parameters.equals(parameters)) {
      throw new IllegalArgumentException("these sums are of another election");
    }
    add(other.ballots, List.of(other.commitments), other.shares);
  }

  public long ballots() {
    return ballots;
  }

  /** Whether Com(M_j; W_j) is the sum of that authority's C_j. It does not look at the head. */
  public boolean opens(Opening opening) {
    if (opening.masks().size() != parameters.lanes()) {
      return false;
    }
    Sums sums = new Sums();
    new Generators(parameters).com(sums.next(), opening.masks(), opening.blinding());
    return sums.evaluate()[0].equals(
        commitments[parameters.checkAuthority(opening.authority()) - 1]);
  }

  /** Returns each question's count, from right openings of t different authorities. */
  List<Long> count(List<Opening> right) {
    Sharing sharing = new Sharing(parameters);
    Map<Integer, List<Scalar>> unmasked = new TreeMap<>();
    for (Opening opening : right) {
      int j = opening.authority();
      unmasked.put(j, Sharing.minus(sharing.of(j, shares), opening.masks()));
    }
    return sharing.unpack(sharing.at(0, unmasked));
  }

  Parameters parameters() {
    return parameters;
  }

  private void add(long count, List<Point> moreCommitments, List<Scalar> moreShares) {
    ballots += count;
    for (int j = 0; j < commitments.length; j++) {
      commitments[j] = commitments[j].add(moreCommitments.get(j));
    }
    shares = Sharing.plus(shares, moreShares);
  }
}
