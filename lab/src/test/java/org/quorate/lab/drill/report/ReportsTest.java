package org.quorate.lab.drill.report;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.lab.drill.Workloads;
import org.quorate.lab.drill.check.Observations;
import org.quorate.lab.drill.check.RecordFacts;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.AttemptRecord.Kind;
import org.quorate.lab.drill.history.AttemptRecord.Outcome;
import org.quorate.lab.drill.history.HistoryFile;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;

class ReportsTest {
  /** One replica is down from 10 s to 25 s, and a second, the quorum with it, from 20 s to 24 s. */
  private static final Workload WORKLOAD =
      Workloads.steady(
          60,
          1,
          """
          'name': '<script>x</script>', 'faults': [
            {'at_s': 10, 'for_s': 15, 'kind': 'kill', 'target': 'replica:1'},
            {'at_s': 20, 'for_s': 4, 'kind': 'pause', 'target': 'replica:2'}]""");

  /** A voter each second. Those of the outage are served from 24.5 s on, one each second. */
  private static final List<AttemptRecord> HISTORY =
      IntStream.range(0, 60)
          .mapToObj(s -> receipt(s, s * 1000, s * 1000 + (s >= 20 && s < 24 ? 4500 : 700)))
          .toList();

  @Test
  void percentilesAreNearestRank() {
    Waits waits = Waits.of(IntStream.rangeClosed(1, 2000).mapToObj(ms -> receipt(ms, 0, ms)));
    assertEquals(new Waits(2000, 1000, 1980, 1998, 2000), waits);
  }

  @Test
  void timeIsSplitByWhatWasBrokenAtArrival() {
    Report report = report();
    assertEquals(new Waits(35, 700, 700, 700, 700), report.waits().get("healthy"));
    assertEquals(new Waits(21, 700, 700, 700, 700), report.waits().get("after_fault"));
    assertEquals(new Waits(11, 700, 700, 700, 700), report.waits().get("during_fault"));
    assertEquals(new Waits(13, 700, 4500, 4500, 4500), report.faults().getFirst().during());
    assertEquals(new Waits(4, 4500, 4500, 4500, 4500), report.waits().get("no_quorum"));
    assertEquals(List.of(new Report.Outage(20, 24.0, 4, 0.5, 3.5)), report.outages());
    assertEquals(new Report.RoleUsage(2, 3, 50_000, 25_000, 2), report.roles().get("replica"));
  }

  @Test
  void aWaitRunsFromCastAndLeavesTheReadingOut() {
    var reader = new AttemptRecord(1, Kind.FIRST, "10", 1000, 61_000, 61_080, Outcome.RECEIPT, 2L);
    assertEquals(new Waits(1, 80, 80, 80, 80), Waits.of(Stream.of(reader)));
  }

  @Test
  void aLongFaultIsNeverHealthyTime() {
    Fault paused = Fault.of(Fault.Kind.PAUSE, Target.authority(1));
    Timeline timeline = new Timeline(List.of(paused), 1);
    assertFalse(timeline.isIn(Timeline.Period.HEALTHY, 100));
    assertTrue(timeline.isIn(Timeline.Period.DURING_FAULT, 100));
  }

  @Test
  void thePageMarksTheFaultsAndKeepsTheNameAsText() {
    String page = HtmlReport.render(report());
    assertTrue(page.contains("<title>pause replica:2</title>"));
    assertFalse(page.contains("<script"));
    assertFalse(page.contains("NaN"));
  }

  @Test
  void aHistoryHasTheDocumentedLines(@TempDir Path folder) throws IOException {
    HistoryFile.write(folder.resolve("h.jsonl"), HISTORY);
    HistoryFile.write(folder.resolve("h.jsonl.gz"), HISTORY);
    assertEquals(
        """
        {"member":1,"kind":"first","answers":"10","arrived_ms":1000,"cast_ms":1000,"ended_ms":1700,\
        "outcome":"receipt","position":2}""",
        Files.readAllLines(folder.resolve("h.jsonl")).get(1));
    assertEquals(HISTORY, HistoryFile.read(folder.resolve("h.jsonl.gz")));
  }

  private static Report report() {
    var seen =
        new Observations(
            HISTORY,
            60,
            Set.of(),
            WORKLOAD.faults(),
            61_000,
            Set.of(),
            Map.of(),
            Set.of(),
            List.of());
    var usage =
        List.of(
            new Usage("replica", "a", 1, 0.25, 1 << 20),
            new Usage("replica", "b", 2, 0.5, 2 << 20));
    return Reports.make(
        WORKLOAD, seen, RecordFacts.missing("none"), usage, 1.0, Map.of(), List.of());
  }

  private static AttemptRecord receipt(int member, int arrivedMs, int endedMs) {
    return new AttemptRecord(
        member, Kind.FIRST, "10", arrivedMs, arrivedMs, endedMs, Outcome.RECEIPT, member + 1L);
  }
}
