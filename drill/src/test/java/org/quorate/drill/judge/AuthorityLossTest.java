package org.quorate.drill.judge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.drill.Background;
import org.quorate.drill.LoadClock;
import org.quorate.drill.LocalRig;
import org.quorate.drill.Workloads;
import org.quorate.drill.workload.Fault;
import org.quorate.drill.workload.Lie;
import org.quorate.drill.workload.Target;
import org.quorate.drill.workload.Workload;
import org.quorate.election.Progress;
import org.quorate.reader.Outcome;
import org.quorate.voter.Verdict;
import org.quorate.voter.VotingClient;

/** One election on real processes, step by step, in which six authorities are down in turn. */
@Timeout(600)
class AuthorityLossTest {
  private LocalRig rig;
  private VotingClient client;

  @Test
  void votingGoesOnAndTheResultWaitsForAFourthRightOpening(@TempDir Path folder) throws Exception {
    Workload workload = Workloads.steady(1, 50, "");
    try (LocalRig started =
            LocalRig.start(
                workload, workload.questionTexts(), folder, folder.resolve("logs"), Progress.NONE);
        VotingClient voters = new VotingClient(started.manifest(), started.network(), 1)) {
      rig = started;
      client = voters;
      kill(1, 2, 3);
      cast(0, 20);

      Target leader = rig.probe().leader();
      begin(killing(leader));
      cast(20, 40);

      revive(1, 2, 3);
      kill(4, 5, 6);
      cast(40, 60);

      begin(new Fault(0, Fault.Kind.LIE, Target.authority(7), Lie.WRONG_SUM, null, null));
      Officer officer =
          new Officer(
              rig.manifest(),
              rig.election().officerKeys().signing(),
              rig.network(),
              new LoadClock(Instant.now()));
      try (Background<Boolean> _ = new Background<>("officer", () -> close(officer))) {
        Outcome waiting = awaitResult(r -> r.waitingFor().equals(List.of(4, 5, 6)));
        assertEquals(Outcome.State.WAITING, waiting.state());
        assertNull(waiting.yes());
        assertEquals(7, waiting.excluded().getFirst().authority());

        revive(4);
        Outcome result = awaitResult(r -> r.state() == Outcome.State.FINAL);
        assertEquals(60, result.ballots());
        assertEquals(List.of(30L, 20L), result.yes());
        assertEquals(List.of(1, 2, 3, 4), result.used().stream().sorted().toList());
        assertEquals(List.of(7), result.excluded().stream().map(e -> e.authority()).toList());
      }
      assertEquals(List.of(), rig.cluster().crashes());
    }
  }

  /** Every second member says yes to the first question, and every third to the other. */
  private void cast(int from, int to) {
    IntStream.range(from, to)
        .mapToObj(
            member ->
                client.vote(
                    rig.election().credentials().credential(member),
                    new boolean[] {member % 2 == 0, member % 3 == 0},
                    member % 4 + 1))
        .toList()
        .forEach(verdict -> assertInstanceOf(Verdict.Receipt.class, verdict.join()));
  }

  private static boolean close(Officer officer) throws InterruptedException {
    officer.closeAndAwaitTally(_ -> {});
    return true;
  }

  private Outcome awaitResult(Predicate<Outcome> wanted) throws InterruptedException {
    while (true) {
      Outcome result = rig.probe().results().get(1);
      if (result != null && wanted.test(result)) {
        return result;
      }
      Thread.sleep(50);
    }
  }

  private void kill(int... authorities) throws IOException {
    for (int j : authorities) {
      begin(killing(Target.authority(j)));
    }
  }

  private void revive(int... authorities) throws IOException {
    for (int j : authorities) {
      rig.cluster().of(Target.authority(j)).getFirst().end(killing(Target.authority(j)));
    }
  }

  private void begin(Fault fault) throws IOException {
    rig.cluster().of(fault.target()).getFirst().begin(fault);
  }

  private static Fault killing(Target target) {
    return new Fault(0, Fault.Kind.KILL, target, null, null, null);
  }
}
