package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.election.Progress;
import org.quorate.lab.drill.history.HistoryFile;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.workload.Workload;

/** Real processes under load, with every fault and lie. */
@Timeout(600)
class FaultDrillTest {
  /** Replica 2 alone lies or loses data, since four replicas tolerate one such. */
  private static final Workload WORKLOAD =
      Workloads.steady(
          22,
          30,
          """
          'booth_zipf': 1.1, 'repeat_share': 0.05, 'repeat_zipf': 1.2, 'race_share': 0.02,
          'malformed_share': 0.03, 'abandon_share': 0.02, 'lost_reply_share': 0.02,
          'close_at_s': 21, 'faults': [
            {'at_s': 1, 'for_s': 3, 'kind': 'lie', 'target': 'replica:2', 'how': 'equivocate'},
            {'at_s': 1, 'for_s': 3, 'kind': 'lie', 'target': 'authority:1', 'how': 'bad-mask'},
            {'at_s': 2, 'for_s': 3, 'kind': 'lie', 'target': 'authority:2', 'how': 'stall'},
            {'at_s': 4, 'for_s': 2, 'kind': 'lie', 'target': 'replica:2', 'how': 'censor'},
            {'at_s': 6, 'for_s': 1, 'kind': 'pause', 'target': 'replica:leader'},
            {'at_s': 7, 'for_s': 1, 'kind': 'rollback', 'target': 'authority:3', 'age_s': 4},
            {'at_s': 8, 'for_s': 1, 'kind': 'rollback', 'target': 'replica:2', 'age_s': 4},
            {'at_s': 8, 'for_s': 2, 'kind': 'isolate', 'target': 'replica:3'},
            {'at_s': 13, 'for_s': 1, 'kind': 'wipe', 'target': 'authority:4'},
            {'at_s': 17, 'kind': 'lie', 'target': 'replica:2', 'how': 'withhold'},
            {'at_s': 18, 'kind': 'lie', 'target': 'authority:6', 'how': 'wrong-sum'},
            {'at_s': 19, 'kind': 'kill', 'target': 'authority:7'}]""");

  @Test
  void everyPromiseHolds(@TempDir Path out) throws Exception {
    Report report;
    try (LocalRig rig =
        LocalRig.start(
            WORKLOAD,
            WORKLOAD.questionTexts(),
            out.resolve("cluster"),
            out.resolve("logs"),
            Progress.NONE)) {
      report = LocalDrill.play(WORKLOAD, rig, out, List.of(), _ -> {});
      assertTrue(report.ok(), TerminalReport.render(report));
    }

    assertNotNull(report.yes());
    assertEquals(report.expectedYes(), report.yes());
    assertEquals(List.of(6), report.excludedAuthorities());
    assertEquals(WORKLOAD.faults().size(), report.faults().size());
    assertEquals(
        Set.of("first", "repeat", "race", "malformed", "abandon"), report.attempts().keySet());
    assertEquals(
        report.ballots(),
        HistoryFile.read(out.resolve("history.jsonl")).stream()
            .filter(a -> a.hasReceipt())
            .count());
    assertTrue(Files.exists(out.resolve("board/checkpoint")));
    assertFalse(ProcessHandle.current().children().anyMatch(ProcessHandle::isAlive));
  }
}
