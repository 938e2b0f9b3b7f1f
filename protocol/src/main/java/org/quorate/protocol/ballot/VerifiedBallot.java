package org.quorate.protocol.ballot;

/**
 * A ballot that passed every public check, which only a {@link BallotVerifier} makes. Each
 * version's keeps the decoded points that a counter adds up.
 */
public interface VerifiedBallot {
  Ballot ballot();

  default int member() {
    return ballot().member();
  }
}
