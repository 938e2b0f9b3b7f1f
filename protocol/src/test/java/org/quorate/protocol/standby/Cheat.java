package org.quorate.protocol.standby;

import static org.quorate.protocol.standby.Fixtures.ELECTION;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.quorate.group.Scalar;
import org.quorate.lab.fixture.memory.Rehearsal;

/**
 * A voter and a sealer in league, who prove whatever they like. Every signature on their ballots is
 * valid, so only the three equations stand in their way.
 */
final class Cheat {

  private Cheat() {}

  /**
   * Follows the honest prover's formulas.
   *
   * @param proven the digits in the bit proof
   * @param shared the digits that are shared
   * @param bend changes the shares before they are fixed
   */
  static StandbyBallot prove(
      int member, List<Scalar> proven, List<Scalar> shared, UnaryOperator<List<Scalar>> bend) {
    return prove(ELECTION, member, proven, shared, bend);
  }

  static StandbyBallot prove(
      Rehearsal election,
      int member,
      List<Scalar> proven,
      List<Scalar> shared,
      UnaryOperator<List<Scalar>> bend) {
    return election.oldBallots().prove(election.key(member), Set.of(), proven, shared, bend);
  }

  /** Seals and signs any ballot. */
  static byte[] entry(StandbyBallot b) {
    return entry(ELECTION, b);
  }

  static byte[] entry(Rehearsal election, StandbyBallot b) {
    return election.oldBallots().entry(election.key(b.member()), b);
  }
}
