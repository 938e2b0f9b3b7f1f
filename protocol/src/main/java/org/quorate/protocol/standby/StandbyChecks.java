package org.quorate.protocol.standby;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.Ballot;
import org.quorate.protocol.ballot.BallotChecks;
import org.quorate.protocol.ballot.Slot;
import org.quorate.protocol.ballot.VerifiedBallot;
import org.quorate.protocol.batch.Refusal;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.PublicFiles;

/** The public checks of a ballot of version 1 or 2. */
public final class StandbyChecks implements BallotChecks {
  private final Manifest manifest;
  private final PublicFiles files;

  public StandbyChecks(Manifest manifest, PublicFiles files) {
    this.manifest = manifest;
    this.files = files;
  }

  @Override
  public Ballot decode(byte[] entry) {
    Ballot ballot = StandbyBallot.decode(manifest.parameters(), entry);
    for (int j : Slot.authorities(ballot.slots(), Slot.Kind.STANDBY)) {
      StandbySlot slot = (StandbySlot) ballot.slots().get(j - 1);
      if (!Arrays.equals(slot.tableEntry(), files.standbyEntry(j, ballot.member()))) {
        throw Refusal.INVALID.because("standby slot " + j + " is not the table's entry");
      }
    }
    return ballot;
  }

  /** The first move, and each slot's points. */
  @Override
  public List<byte[]> points(Ballot ballot) {
    List<byte[]> points = new ArrayList<>(((StandbyBallot) ballot).first().points());
    ballot.slots().forEach(slot -> points.addAll(StandbySlot.commitments(slot)));
    return points;
  }

  @Override
  public Statement statement(Ballot decoded, List<Point> points) {
    StandbyBallot ballot = (StandbyBallot) decoded;
    return new Proof(
        manifest,
        ballot,
        Challenge.of(manifest, ballot),
        points.subList(0, FirstMove.POINTS),
        commitments(ballot, points.subList(FirstMove.POINTS, points.size())));
  }

  @Override
  public StagedBatch<VerifiedBallot> readVerified(StagedBatch<byte[]> entries) {
    return entries
        .each(entry -> StandbyBallot.decode(manifest.parameters(), entry))
        .decode(this::summedPoints, this::vouchedFor);
  }

  /** Each slot's points, and then the member's key if a mask depends on it. */
  private List<byte[]> summedPoints(StandbyBallot ballot) {
    List<byte[]> points = new ArrayList<>(1 + ballot.slots().size());
    ballot.slots().forEach(slot -> points.addAll(StandbySlot.commitments(slot)));
    if (hasStandby(ballot)) {
      points.add(files.rollKey(ballot.member()));
    }
    return points;
  }

  private VerifiedBallot vouchedFor(StandbyBallot ballot, List<Point> points) {
    return new VerifiedStandbyBallot(
        ballot,
        commitments(ballot, points),
        hasStandby(ballot) ? points.getLast() : Point.IDENTITY);
  }

  private static boolean hasStandby(StandbyBallot ballot) {
    return ballot.slots().stream().anyMatch(slot -> slot.kind() == Slot.Kind.STANDBY);
  }

  /** Takes the slots' points from the start of the list. */
  private Commitments commitments(StandbyBallot ballot, List<Point> points) {
    List<List<Point>> bySlot = new ArrayList<>(ballot.slots().size());
    int at = 0;
    for (Slot slot : ballot.slots()) {
      bySlot.add(points.subList(at, at + StandbySlot.commitments(slot).size()));
      at += StandbySlot.commitments(slot).size();
    }
    return new Commitments(bySlot, Pads.x(manifest, ballot.name(), ballot.slots()));
  }
}
