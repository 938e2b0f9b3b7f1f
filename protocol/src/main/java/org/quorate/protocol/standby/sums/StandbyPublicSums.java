package org.quorate.protocol.standby.sums;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.quorate.base.ByteWriter;
import org.quorate.base.Malformed;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.definition.Turnout;
import org.quorate.protocol.encoding.FieldCodec;
import org.quorate.protocol.encoding.Format;
import org.quorate.protocol.standby.Commitments;
import org.quorate.protocol.standby.VerifiedStandbyBallot;
import org.quorate.protocol.tally.CountFinder;
import org.quorate.protocol.tally.FinalSums;
import org.quorate.protocol.tally.GroupCount;
import org.quorate.protocol.tally.Hint;
import org.quorate.protocol.tally.Opening;
import org.quorate.protocol.tally.PublicSums;

/** Each authority's sum of C_j and of y_j. */
public final class StandbyPublicSums implements PublicSums, FinalSums {
  private final Parameters parameters;
  private final Point[] commitments;
  private List<Scalar> shares;
  private long ballots;

  /** The sums of no ballots. */
  public StandbyPublicSums(Parameters parameters) {
    this.parameters = parameters;
    commitments = new Point[parameters.authorities()];
    Arrays.fill(commitments, Point.IDENTITY);
    shares = Collections.nCopies(parameters.authorities() * parameters.lanes(), Scalar.ZERO);
  }

  public static StandbyPublicSums decode(Parameters parameters, byte[] bytes) {
    return Format.PUBLIC_SUMS.read(
        bytes,
        in -> {
          StandbyPublicSums sums = new StandbyPublicSums(parameters);
          sums.add(
              in.u64(),
              in.list(parameters.authorities(), _ -> Point.decode(in.bytes32())),
              FieldCodec.scalars(in, sums.shares.size()));
          return sums;
        });
  }

  @Override
  public byte[] encode() {
    ByteWriter out = Format.PUBLIC_SUMS.writer().u64(ballots);
    return out.raw(List.of(Point.encodeAll(commitments))).raw(FieldCodec.encode(shares)).bytes();
  }

  @Override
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

  @Override
  public void merge(PublicSums any) {
    if (!(any instanceof StandbyPublicSums other) || !other.parameters.equals(parameters)) {
      throw new Malformed("these sums are of another election");
    }
    add(other.ballots, List.of(other.commitments), other.shares);
  }

  @Override
  public long ballots() {
    return ballots;
  }

  @Override
  public FinalSums finish() {
    return this;
  }

  @Override
  public int parts() {
    return 1;
  }

  /** Whether Com(M_j; W_j) is the sum of that authority's C_j. */
  @Override
  public boolean isOpenedBy(Opening any) {
    if (!(any instanceof StandbyOpening opening) || opening.masks().size() != parameters.lanes()) {
      return false;
    }
    Sums sums = new Sums();
    new Generators(parameters).com(sums.next(), opening.masks(), opening.blinding());
    return sums.evaluate()[0].equals(
        commitments[parameters.checkAuthority(opening.authority()) - 1]);
  }

  /** The totals are scalars, so there is nothing to search for. */
  @Override
  public Optional<List<GroupCount>> count(
      List<List<Opening>> right, CountFinder finder, Hint hint) {
    Sharing sharing = new Sharing(parameters);
    Map<Integer, List<Scalar>> unmasked = new TreeMap<>();
    for (Opening opening : right.getFirst()) {
      int j = opening.authority();
      unmasked.put(j, Sharing.minus(sharing.of(j, shares), ((StandbyOpening) opening).masks()));
    }
    List<Long> yes = sharing.unpack(sharing.at(0, unmasked));
    return Optional.of(List.of(new GroupCount(List.of(0), Turnout.unweighted(ballots), yes)));
  }

  @Override
  public Parameters parameters() {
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
