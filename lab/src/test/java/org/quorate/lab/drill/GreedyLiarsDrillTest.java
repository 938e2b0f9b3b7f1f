package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.Progress;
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

  @Test
  void membersGetReceiptsAndTheTallyAppears(@TempDir Path out) throws Exception {
    try (LocalRig rig =
        LocalRig.start(
            WORKLOAD,
            WORKLOAD.questionTexts(),
            out.resolve("cluster"),
            out.resolve("logs"),
            Progress.NONE)) {
      Report report = LocalDrill.play(WORKLOAD, rig, out, List.of(), _ -> {});
      assertTrue(report.ok(), TerminalReport.render(report));
      assertEquals(report.expectedYes(), report.yes());
      assertTrue(report.ballots() > 0);
    }
  }
}
