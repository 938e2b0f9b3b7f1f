package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.consensus.Status;
import org.quorate.consensus.Timing;

/** Replica 1 starts and stays behind, while each peer in turn loses its disk and recovers. */
@Tag("simulator")
class DisksLostInTurnTest {
  @ParameterizedTest
  @CsvSource({"4,true", "4,false", "7,true", "7,false", "10,false"})
  void theirReportsDoNotAddUp(int size, boolean hearsThemRecover) {
    Simulation world = new Simulation(new Random(1), size, Timing.DEFAULT, Map.of());
    world.nodes.forEach(SimNode::start);
    SimNode behind = world.replica(1);
    world.runFor(1000);
    behind.crash(false);
    world.submit(world.replica(2), LocalBoard.ballots(0, 1));
    assertTrue(world.runUntil(() -> world.checker.largestCertified == 2, 5000) >= 0);

    behind.start();
    for (SimNode peer : world.nodes.subList(1, size)) {
      world.filter =
          (from, to, _) -> to == 1 ? from != peer.replica : to == peer.replica && from != 1;
      peer.loseDisk(new SimDisk());
      peer.start();
      world.runFor(1000);

      world.filter =
          (_, to, message) -> to == 1 && !(hearsThemRecover && message instanceof Status);
      for (int member = 10 * peer.replica; member < 10 * peer.replica + 4; member++) {
        world.submit(peer, LocalBoard.ballots(member, member + 1));
        world.runFor(1000);
      }
      assertFalse(peer.hasAmnesia(), "the next loss would be a second fault");
      assertFalse(behind.view().ready());
    }
    world.filter = null;
    assertTrue(world.runUntil(world::isDone, 3000) >= 0);
  }
}
