package org.quorate.protocol.ballot;

import java.util.List;
import org.quorate.group.Point;

/**
 * A ballot that passed every public check, which only {@link BallotVerifier} makes. It keeps the
 * decoded commitments, so that summing them costs no second decoding.
 */
public final class VerifiedBallot {
  private final Ballot ballot;
  private final Commitments commitments;
  private final Point memberKey;

  VerifiedBallot(Ballot ballot, Commitments commitments, Point memberKey) {
    this.ballot = ballot;
    this.commitments = commitments;
    this.memberKey = memberKey;
  }

  public int member() {
    return ballot.member();
  }

  public Ballot ballot() {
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
