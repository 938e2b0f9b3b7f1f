package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.Beat;

/** Neither beats nor her own device may keep her from trying other nodes. */
final class HeldUpTest {
  private final ScriptedWorld world = new ScriptedWorld();

  /**
   * Her sealer lies, or is cut off from the board. The other carriers and three replicas refuse her
   * connection at once.
   */
  @Test
  void aSealersBeatsDoNotKeepHerBallotFromTheFourthReplicaUntilVotingEnds() {
    world.votingEnds = 25_000;
    Posting posting = Posting.through(world, new Standing(), 0, ScriptedWorld.CARRIERS);
    posting.wake();
    for (int refused = 0; world.asks.size() < 8; world.pass(100, posting)) {
      posting.beat(world.asks.getFirst(), new Beat(Beat.Cause.BOARD, Beat.NOT_MOVING));
      if (world.asks.size() > refused + 1 && refused < 6) {
        posting.answered(world.asks.get(++refused), new Answer.Failed());
      }
    }
    assertTrue(world.now() < world.votingEnds, "she reached it after " + world.now() + " ms");
  }

  /** As on a starved device, or in a tab whose timers are throttled. */
  @Test
  void alarmsThatAllRingLateDoNotExcuseASilentSealerForEver() {
    world.alarmsLateBy = 400;
    BallotMaker maker = world.maker(new Standing(), 0);
    maker.cast(new boolean[] {true});
    // The transport would end the request after 16 s.
    world.pass(15_000, maker);
    assertTrue(world.asks.size() >= 4, "tries in 15 s: " + world.asks.size());
  }
}
