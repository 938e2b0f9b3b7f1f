package org.quorate.lab.drill.judge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.lab.drill.workload.Target;

/** One election on real processes, step by step, in which six authorities are down in turn. */
@Timeout(600)
class AuthorityLossTest {
  @Test
  void votingGoesOnAndTheResultWaitsForAFourthRightOpening(@TempDir Path folder) throws Exception {
    try (Steps steps = new Steps(folder)) {
      steps.killAuthorities(1, 2, 3);
      steps.cast(0, 20);

      steps.kill(steps.rig.probe().leader());
      steps.cast(20, 40);

      steps.reviveAuthorities(1, 2, 3);
      steps.killAuthorities(4, 5, 6);
      steps.cast(40, 60);

      Target liar = Target.authority(7);
      steps.node(liar).begin(Fault.lie(liar, Lie.WRONG_SUM));
      try (Background<Boolean> _ = steps.orderClose()) {
        Outcome waiting = steps.awaitResult(1, r -> r.waitingFor().equals(List.of(4, 5, 6)));
        assertEquals(Outcome.State.WAITING, waiting.state());
        assertNull(waiting.yes());
        assertEquals(7, waiting.excluded().getFirst().authority());

        steps.reviveAuthorities(4);
        Outcome result = steps.awaitResult(1, r -> r.state() == Outcome.State.FINAL);
        assertEquals(60, result.ballots());
        assertEquals(List.of(30L, 20L), result.yes());
        assertEquals(List.of(1, 2, 3, 4), result.used().stream().sorted().toList());
        assertEquals(List.of(7), result.excluded().stream().map(e -> e.authority()).toList());
      }
    }
  }
}
