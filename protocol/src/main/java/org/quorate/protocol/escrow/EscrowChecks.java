package org.quorate.protocol.escrow;

import java.util.ArrayList;
import java.util.List;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotChecks;
import org.quorate.protocol.ballot.FreshSlot;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;

/** The public checks of a ballot of version 3. */
public final class EscrowChecks implements BallotChecks {
  private final Manifest manifest;

  public EscrowChecks(Manifest manifest) {
    this.manifest = manifest;
  }

  @Override
  public EscrowBallot decode(byte[] entry) {
    return EscrowBallot.decode(manifest.parameters(), entry);
  }

  /** Those that a counter adds, and then X, Y, Z and O. */
  @Override
  public List<byte[]> points(Ballot decoded) {
    EscrowBallot ballot = (EscrowBallot) decoded;
    List<byte[]> points = summedPoints(ballot);
    points.addAll(ballot.first());
    points.addAll(ballot.proof().o());
    return points;
  }

  @Override
  public Statement statement(Ballot decoded, List<Point> points) {
    EscrowBallot ballot = (EscrowBallot) decoded;
    int pair = points.size() - ballot.proof().o().size();
    int first = pair - EscrowBallot.FIRST_POINTS;
    Weights weights = Weights.of(manifest, ballot);
    return new EscrowStatement(
        manifest,
        summed(ballot, points.subList(0, first)),
        weights,
        EscrowProof.e(weights.digest(), ballot.proof().o()),
        points.subList(first, pair),
        points.subList(pair, points.size()));
  }

  @Override
  public StagedBatch<VerifiedBallot> readVerified(StagedBatch<byte[]> entries) {
    return entries.each(this::decode).decode(EscrowChecks::summedPoints, this::summed);
  }

  /** Each fresh slot's C_j, and then the shares' points. */
  private static List<byte[]> summedPoints(EscrowBallot ballot) {
    List<byte[]> points = new ArrayList<>();
    for (Slot slot : ballot.slots()) {
      if (slot instanceof FreshSlot fresh) {
        points.add(fresh.commitment());
      }
    }
    points.addAll(ballot.shares().ciphertexts());
    return points;
  }

  private VerifiedEscrowBallot summed(EscrowBallot ballot, List<Point> points) {
    int fresh = Slot.countFresh(ballot.slots());
    return new VerifiedEscrowBallot(
        manifest, ballot, points.subList(0, fresh), points.subList(fresh, points.size()));
  }
}
