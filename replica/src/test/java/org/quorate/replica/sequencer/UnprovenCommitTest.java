package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Timing;
import org.quorate.consensus.Vote;

/** Replica 1 reports a commit that it cannot prove, and f are dead, so every quorum needs it. */
@Tag("simulator")
class UnprovenCommitTest {
  private Simulation world;

  private static boolean finalizes(Message message) {
    return (message instanceof Vote vote && vote.kind() == Vote.Kind.FINALIZE)
        || (message instanceof QuorumCertificate all && all.kind() == Vote.Kind.FINALIZE);
  }

  /** Replica 1 alone commits a block that ends a stretch. It keeps the stretch and no more. */
  private void loseTheOnlyFinalization(int size, int restarted) {
    world = new Simulation(new Random(1), size, Timing.DEFAULT, Map.of());
    world.stretches = new Stretch.Length(1, 1);
    world.nodes.forEach(SimNode::start);
    SimNode holder = world.replica(1);
    world.submit(holder, LocalBoard.ballots(0, 1));
    assertTrue(world.runUntil(world::isDone, 10_000) >= 0);
    world.runFor(2000);

    world.filter = (_, to, message) -> to != 1 && finalizes(message);
    world.submit(holder, LocalBoard.ballots(1, 2));
    assertTrue(world.runUntil(() -> holder.view().size() == 3, 1000) >= 0);
    for (SimNode node : world.nodes.subList(world.members.quorum(), size)) {
      node.dead = true;
      node.crash(true);
    }
    SimDisk damaged = holder.disk.copy();
    damaged.replace("chain", new byte[0]);
    holder.loseDisk(damaged);
    world.nodes.subList(1, 1 + restarted).forEach(node -> node.crash(true));
    world.runFor(100);
    world.nodes.forEach(SimNode::start);
  }

  @ParameterizedTest
  @CsvSource({"4,1", "4,2", "7,1", "10,1", "10,6"})
  void peersThatRestartStillGoOn(int size, int restarted) {
    loseTheOnlyFinalization(size, restarted);
    world.filter = null;
    assertTrue(world.runUntil(world::isDone, 3000) >= 0, "the board has stopped");
  }

  /** For all that it knows, that commit's head is certified, and a member holds a receipt. */
  @Test
  void aPeerThatVotesServesNothingUntilItHasThatCommit() {
    loseTheOnlyFinalization(4, 1);
    long round = world.replica(2).view().round();
    world.filter = (_, _, message) -> finalizes(message);
    world.runFor(5000);
    assertTrue(world.replica(2).view().round() > round + 2, "it does not vote");
    assertFalse(world.replica(2).view().ready());
  }
}
