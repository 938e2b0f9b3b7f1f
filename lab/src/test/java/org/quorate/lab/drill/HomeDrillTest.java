package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.HistoryFile;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.workload.Workload;

/** Real processes, and voters at home who read while nodes fail. */
@Timeout(600)
class HomeDrillTest {
  private static final Workload WORKLOAD =
      Workloads.steady(
          12,
          20,
          """
          'voters': 'home', 'reading_s': 2, 'repeat_share': 0.05, 'race_share': 0.02,
          'malformed_share': 0.03, 'abandon_share': 0.02, 'lost_reply_share': 0.02, 'faults': [
            {'at_s': 2, 'for_s': 4, 'kind': 'slow', 'target': 'replica:1', 'delay_ms': 300},
            {'at_s': 2, 'for_s': 4, 'kind': 'slow', 'target': 'authority:1', 'delay_ms': 300},
            {'at_s': 4, 'for_s': 3, 'kind': 'kill', 'target': 'authority:2'},
            {'at_s': 7, 'for_s': 4, 'kind': 'pause', 'target': 'authority:3'},
            {'at_s': 8, 'for_s': 3, 'kind': 'pause', 'target': 'replica:2'}]""");

  @Test
  void nobodyIsLostAndNobodyCastsBeforeSheHasRead(@TempDir Path out) throws Exception {
    var quiet = new PrintStream(OutputStream.nullOutputStream());
    Report report = LocalDrill.run(WORKLOAD, WORKLOAD.questionTexts(), out, true, 2, quiet);
    assertTrue(report.ok(), TerminalReport.render(report));
    assertEquals(2, report.roles().get("voters").processes());
    assertTrue(Objects.requireNonNull(report.connections()).mean() >= 1);
    List<AttemptRecord> voters =
        HistoryFile.read(out.resolve("history.jsonl")).stream()
            .filter(AttemptRecord::hasReceipt)
            .toList();
    assertEquals(report.ballots(), voters.size());
    for (AttemptRecord voter : voters) {
      assertTrue(voter.arrivedMs() < voter.castMs() && voter.waitMs() >= 0, voter.toString());
    }
  }
}
