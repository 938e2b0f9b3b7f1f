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
import org.quorate.lab.drill.time.Breakdown;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Schedule;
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
  void eachChangeHasAWindowUntilTheNext() {
    List<FaultWindow> windows = report().windows();
    assertEquals(
        List.of(10.0, 20.0, 24.0, 25.0), windows.stream().map(FaultWindow::fromS).toList());
    Waits five = new Waits(5, 700, 700, 700, 700);
    assertEquals(new FaultWindow(10, 20, "kill replica:1", five, five, 0), windows.getFirst());
    assertEquals(new Waits(4, 4500, 4500, 4500, 4500), windows.get(1).first());
    assertEquals(0, windows.get(1).rest().count());
    assertEquals(30, windows.getLast().rest().count());
  }

  /** 400 cast at once. Ten a second are served, but none from 5 s to 8 s, and one sleeps. */
  @Test
  void aBacklogIsMeasuredByItsWorstSecondsAndAgainstStrictOrder() {
    List<AttemptRecord> history =
        IntStream.range(0, 400)
            .mapToObj(i -> receipt(i, 0, i == 0 ? 50_000 : i * 100 + (i < 50 ? 50 : 3050)))
            .toList();
    Backlog backlog = report(WORKLOAD.withFaults(List.of(), null), history).backlog();
    assertEquals(10, backlog.bestPerS());
    assertEquals(400, backlog.largest());
    assertEquals(4.0, backlog.lowestReceiptsPerS());
    assertEquals(3, backlog.lowestAtS());
    assertEquals(42_650, backlog.p99Ms());
    assertEquals(39_600, backlog.strictP99Ms());
    assertEquals(0.9975, backlog.shareInOrder());
  }

  @Test
  void theCloseIsTimedToTheLastAnswerAndNeverWithoutIt() {
    var late = new AttemptRecord(2, Kind.FIRST, "10", 0, 12_000, 12_500, Outcome.CLOSED, null);
    var lost = new AttemptRecord(3, Kind.FIRST, "10", 0, 9000, 130_000, Outcome.NONE, null);
    int[] board = {RecordFacts.NO_BALLOT, 0, 1, 3};
    List<AttemptRecord> answered = List.of(receipt(0, 0, 100), receipt(1, 9000, 13_000), late);
    assertEquals(new AfterClose(1, 0, 0, 3.0, 0.5, 0, 1), AfterClose.of(answered, 10_000, board));
    assertEquals(
        new AfterClose(2, 0, 0, null, 0.5, 1, 1),
        AfterClose.of(Stream.concat(answered.stream(), Stream.of(lost)).toList(), 10_000, board));
  }

  @Test
  void aRepeatDoesNotWaitWhileItsMemberIsStillReading() {
    List<AttemptRecord> history =
        List.of(
            receipt(0, 9900, 10_200),
            new AttemptRecord(1, Kind.FIRST, "10", 0, 15_000, 15_100, Outcome.CLOSED, null),
            new AttemptRecord(1, Kind.REPEAT, "01", 9000, 9000, 15_400, Outcome.CLOSED, null));
    assertEquals(
        new AfterClose(1, 0, 0, 0.2, 0.3, 0, 0),
        AfterClose.of(history, 10_000, new int[] {RecordFacts.NO_BALLOT, 0}));
  }

  @Test
  void thoseWhoCastInTimeAndWereRefusedAreCountedAndHaveWaited() {
    List<AttemptRecord> history =
        List.of(
            receipt(0, 0, 100),
            new AttemptRecord(1, Kind.FIRST, "10", 0, 7999, 11_000, Outcome.CLOSED, null),
            new AttemptRecord(2, Kind.FIRST, "10", 0, 9999, 10_100, Outcome.CLOSED, null),
            new AttemptRecord(3, Kind.FIRST, "10", 0, 10_000, 90_000, Outcome.CLOSED, null));
    AfterClose close = AfterClose.of(history, 10_000, new int[] {RecordFacts.NO_BALLOT, 0});
    assertEquals(List.of(2L, 1L), List.of(close.refusedInTime(), close.refusedEarly()));
    assertEquals(
        new Worst(3, new Waits(1, 3001, 3001, 3001, 3001), 3001), Worst.of(history, 10_000));
  }

  /** Three slow voters in 500 are under 1%, and six are over. They straddle the mark of 10 s. */
  @Test
  void theWorstFiveSecondsMayBeginAtAnySecond() {
    List<AttemptRecord> history =
        IntStream.range(0, 2000)
            .mapToObj(
                i -> receipt(i, i * 10, i * 10 + (i == 0 ? 9000 : i >= 997 && i < 1003 ? 800 : 50)))
            .toList();
    assertEquals(new Worst(6, new Waits(500, 50, 800, 800, 800), 9000), Worst.of(history, 20_000));
  }

  @Test
  void hastyVotersAreReportedApart() {
    Workload half = WORKLOAD.with("reading_s", 100).with("hasty_share", 0.5);
    List<AttemptRecord> history =
        IntStream.range(0, 60)
            .mapToObj(i -> receipt(i, 0, Schedule.isHasty(half, i) ? 900 : 70))
            .toList();
    Map<String, Worst> worst = report(half, history).worst();
    assertEquals(70, worst.get("reviewing").longestMs());
    assertEquals(900, worst.get("hasty").waits().p50Ms());
    assertEquals(60, worst.get("all").waits().count());
    var waits = report(half, history).waits();
    assertEquals(70, waits.get("healthy_reviewing").p99Ms());
    assertEquals(900, waits.get("healthy_hasty").p50Ms());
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
    return report(WORKLOAD, HISTORY);
  }

  private static Report report(Workload workload, List<AttemptRecord> history) {
    var seen =
        new Observations(
            history,
            history.size(),
            Set.of(),
            workload.faults(),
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
        workload,
        seen,
        RecordFacts.missing("none"),
        usage,
        1.0,
        Map.of(),
        Map.of(),
        Breakdown.Timings.NONE,
        List.of());
  }

  private static AttemptRecord receipt(int member, int arrivedMs, int endedMs) {
    return new AttemptRecord(
        member, Kind.FIRST, "10", arrivedMs, arrivedMs, endedMs, Outcome.RECEIPT, member + 1L);
  }
}
