package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.election.Progress;
import org.quorate.lab.drill.load.GeneratorPool;
import org.quorate.lab.drill.load.LoadSummary;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.workload.Workload;

/** Real processes, of which as many as may lie are after the others' time, memory and disks. */
@Timeout(900)
class GreedyLiarsDrillTest {
  private static final Workload WORKLOAD =
      Workloads.steady(
          12,
          10,
          """
          'close_at_s': 12, 'faults': [
            {'at_s': 1, 'kind': 'lie', 'target': 'authority:1', 'how': 'endless-beats'},
            {'at_s': 1, 'kind': 'lie', 'target': 'authority:2', 'how': 'large-answers'},
            {'at_s': 1, 'kind': 'lie', 'target': 'authority:3', 'how': 'many-servers'},
            {'at_s': 1, 'for_s': 4, 'kind': 'lie', 'target': 'replica:2', 'how': 'junk-batches'},
            {'at_s': 5, 'for_s': 4, 'kind': 'lie', 'target': 'replica:2', 'how': 'large-answers'},
            {'at_s': 9, 'kind': 'lie', 'target': 'replica:2', 'how': 'trickle'}]""");

  private static final long HALF = Math.round(WORKLOAD.expectedVoters() / 2);

  @Test
  void membersGetReceiptsAndTheTallyAppears(@TempDir Path out) throws Exception {
    try (LocalRig rig =
            LocalRig.start(
                WORKLOAD,
                WORKLOAD.questionTexts(),
                out.resolve("cluster"),
                out.resolve("logs"),
                Progress.NONE);
        GeneratorPool generators = rig.startGenerators(1)) {
      Report report =
          LocalDrill.play(
              WORKLOAD,
              rig,
              generators,
              new HalfBeforeTheClose(generators),
              out,
              List.of(),
              _ -> {});
      assertTrue(report.ok(), TerminalReport.render(report));
      assertEquals(report.expectedYes(), report.yes());
      assertTrue(report.ballots() >= HALF, TerminalReport.render(report));
    }
  }

  /** So on a slow machine too the close follows work done among liars, and falls amid voters. */
  private record HalfBeforeTheClose(GeneratorPool generators) implements LocalDrill.Voters {
    @Override
    public List<LoadSummary.WithHistory> play(Instant start, Consumer<String> say)
        throws IOException, InterruptedException {
      return generators.play(start, say);
    }

    @Override
    public void holdClose() {
      Eventually.sees(HALF + " receipts", generators::receipts, receipts -> receipts >= HALF);
    }
  }
}
