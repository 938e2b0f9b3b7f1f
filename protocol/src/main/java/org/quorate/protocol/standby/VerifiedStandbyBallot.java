package org.quorate.protocol.standby;

import java.util.List;
import org.quorate.group.Point;
import org.quorate.protocol.ballot.VerifiedBallot;

/** A valid ballot of version 1 or 2, with its decoded commitments. */
public final class VerifiedStandbyBallot implements VerifiedBallot {
  private final StandbyBallot ballot;
  private final Commitments commitments;
  private final Point memberKey;

  VerifiedStandbyBallot(StandbyBallot ballot, Commitments commitments, Point memberKey) {
    this.ballot = ballot;
    this.commitments = commitments;
    this.memberKey = memberKey;
  }

  @Override
  public StandbyBallot ballot() {
    return ballot;
  }

  /** Returns C_j. */
  public Point commitment(int authority) {
    return Commitments.sum(List.of(commitments), authority);
  }

  public Commitments commitments() {
    return commitments;
  }

  /** May be the identity if the ballot has no standby slot. */
  public Point memberKey() {
    return memberKey;
  }
}
