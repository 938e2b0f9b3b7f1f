package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.HistoryFile;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.TerminalReport;
import org.quorate.lab.drill.workload.Workload;

/** Real processes that are far apart, with a site and two disks that fail. */
@Timeout(600)
class FarDrillTest {
  private static final Workload WORKLOAD =
      Workloads.steady(
          12,
          15,
          """
          'voters': 'home', 'reading_s': 2, 'round_trip_ms': 80, 'hasty_share': 0.2, 'sealer_zipf': 1,
          'member_round_trip_ms': {'from': 110, 'to': 200}, 'faults': [
            {'at_s': 2, 'for_s': 3, 'kind': 'pause', 'target': 'site:2'},
            {'at_s': 5, 'for_s': 3, 'kind': 'slow-disk', 'target': 'site:1', 'delay_ms': 200},
            {'at_s': 8, 'for_s': 3, 'kind': 'full-disk', 'target': 'site:3'}]""");

  @Test
  void nobodyIsLostAndNoStepIsQuickerThanItsDistance(@TempDir Path out) throws Exception {
    var quiet = new PrintStream(OutputStream.nullOutputStream());
    Report report = LocalDrill.run(WORKLOAD, WORKLOAD.questionTexts(), out, true, 1, quiet);
    assertTrue(report.ok(), TerminalReport.render(report));

    // Her own round trip, and at least the acks' and the votes' between sites.
    for (AttemptRecord voter : HistoryFile.read(out.resolve("history.jsonl"))) {
      assertTrue(voter.waitMs() >= 110 + 2 * 80, voter.toString());
    }
    // Her first request connects, shakes hands and asks. It is a hello only if servers are quiet.
    // On a slow machine everyone may have pressed Cast before she opens, or before she commits.
    String first =
        Stream.of("hello", "open-ahead")
            .filter(report.steps()::containsKey)
            .findFirst()
            .orElse("open");
    assertEquals(0, shareWithin(250, report, first), first);
    List<String> commits =
        Stream.of("commit-ahead", "commit").filter(report.steps()::containsKey).toList();
    assertFalse(commits.isEmpty(), report.steps().keySet().toString());
    commits.forEach(step -> assertEquals(0, shareWithin(100, report, step), step));
    assertEquals(0, shareWithin(70, report, "certify"));
    // A ballot that was posted twice may be ordered in the other batch.
    assertTrue(shareWithin(70, report, "order") < 0.5);
    assertTrue(report.steps().keySet().containsAll(List.of("post", "gather", "head")));
  }

  private static double shareWithin(int millis, Report report, String step) {
    List<Long> counts = report.steps().get(step).counts();
    return (double) sum(counts.subList(0, Histogram.bucketOf(millis) + 1)) / sum(counts);
  }

  private static long sum(List<Long> counts) {
    return counts.stream().mapToLong(Long::longValue).sum();
  }
}
