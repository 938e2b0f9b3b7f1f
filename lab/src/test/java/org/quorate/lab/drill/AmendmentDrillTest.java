package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.Progress;
import org.quorate.lab.drill.history.HistoryFile;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.workload.Workload;

/** Real processes: amendments race ballots, and the board is down across the deadline. */
@Timeout(600)
class AmendmentDrillTest {
  private static final Workload WORKLOAD =
      Workloads.steady(
          16,
          30,
          """
          'amend_share': 0.4, 'repeat_share': 0.05,
          'question_kinds': [{'abstain_share': 0.1}, {'options': 4, 'choose': 2}],
          'deadline': {'at_s': 9, 'extend_at_s': 10, 'extend_to_s': 26, 'after_voters': true},
          'faults': [
            {'at_s': 3, 'for_s': 1, 'kind': 'pause', 'target': 'replica:leader'},
            {'at_s': 5, 'for_s': 1, 'kind': 'rollback', 'target': 'authority:3', 'age_s': 2},
            {'at_s': 8, 'for_s': 4, 'kind': 'kill', 'target': 'replica:1'},
            {'at_s': 8, 'for_s': 4, 'kind': 'isolate', 'target': 'replica:2'}]""");

  @Test
  void everyPromiseHolds(@TempDir Path out) throws Exception {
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
    }
    Set<String> seen =
        HistoryFile.read(out.resolve("history.jsonl")).stream()
            .map(attempt -> attempt.kind() + " " + attempt.outcome())
            .collect(Collectors.toSet());
    assertTrue(
        seen.containsAll(
            Set.of("amendment logged", "amendment refused", "first revoked", "new-code receipt")),
        seen::toString);
  }
}
