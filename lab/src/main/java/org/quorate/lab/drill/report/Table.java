package org.quorate.lab.drill.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.check.PromiseVerdict;
import org.quorate.lab.drill.report.Report.Outage;

/** A report's figures as rows of text, which the terminal and the page both show. */
record Table(List<String> headings, List<List<String>> rows) {
  /** The tables that have something to show. */
  static List<Table> of(Report report) {
    return List.of(
            promises(report),
            attempts(report),
            waits(report),
            steps(report),
            outages(report),
            crowd(report),
            roles(report))
        .stream()
        .filter(table -> !table.rows().isEmpty())
        .toList();
  }

  static String headline(Report report) {
    return String.format(
        Locale.ROOT,
        "%s: %s. %,d ballots, %,.0f receipts/s at the peak, close to tally %s.",
        report.name(),
        report.ok() ? "every promise held" : "A PROMISE WAS BROKEN",
        report.ballots(),
        report.peakReceiptsPerS(),
        seconds(report.closeToTallyS()));
  }

  private static Table promises(Report report) {
    List<List<String>> rows = new ArrayList<>();
    for (PromiseVerdict verdict : report.promises()) {
      String word = verdict.held() ? "held" : "BROKEN (" + verdict.violations() + ")";
      rows.add(List.of(verdict.promise(), word));
      verdict.examples().forEach(example -> rows.add(List.of("  - " + example, "")));
    }
    return new Table(List.of("promise", "verdict"), rows);
  }

  private static Table attempts(Report report) {
    List<List<String>> rows = new ArrayList<>();
    report
        .attempts()
        .forEach(
            (kind, outcomes) ->
                outcomes.forEach((end, n) -> rows.add(List.of(kind + ": " + end, n.toString()))));
    return new Table(List.of("attempts", "count"), rows);
  }

  private static Table waits(Report report) {
    List<List<String>> rows = new ArrayList<>();
    report.waits().forEach((period, waits) -> addWaits(rows, period.replace('_', ' '), waits));
    report
        .worst()
        .forEach(
            (who, worst) ->
                addWaits(
                    rows, "worst 5 s, " + who + ", from " + worst.fromS() + " s", worst.waits()));
    for (FaultWindow window : report.windows()) {
      addWaits(
          rows, seconds(window.fromS()) + ": " + window.change() + ", first 5 s", window.first());
      addWaits(rows, "  then until " + seconds(window.toS()), window.rest());
      if (window.lost() > 0) {
        rows.add(List.of("  and " + window.lost() + " lost", "", "", "", "", ""));
      }
    }
    return new Table(List.of("wait in ms", "receipts", "p50", "p99", "p99.9", "max"), rows);
  }

  private static void addWaits(List<List<String>> rows, String label, Waits w) {
    if (w.count() > 0) {
      rows.add(
          List.of(
              label,
              "" + w.count(),
              "" + w.p50Ms(),
              "" + w.p99Ms(),
              "" + w.p999Ms(),
              "" + w.maxMs()));
    }
  }

  private static Table steps(Report report) {
    List<List<String>> rows = new ArrayList<>();
    report
        .steps()
        .forEach(
            (step, times) ->
                rows.add(
                    List.of(
                        step,
                        "" + times.total(),
                        atMost(times, 0.5),
                        atMost(times, 0.9),
                        atMost(times, 0.99))));
    return new Table(List.of("step, at most so many ms", "count", "p50", "p90", "p99"), rows);
  }

  private static String atMost(Histogram times, double share) {
    return Objects.toString(times.atMostMs(share), "more");
  }

  private static Table outages(Report report) {
    List<List<String>> rows = new ArrayList<>();
    for (Outage outage : report.outages()) {
      rows.add(
          List.of(
              seconds(outage.fromS()) + " to " + seconds(outage.toS()),
              "" + outage.backlog(),
              seconds(outage.firstReceiptS()),
              seconds(outage.drainS())));
    }
    return new Table(List.of("no quorum", "backlog", "first receipt after", "drained after"), rows);
  }

  private static Table crowd(Report report) {
    List<List<String>> rows = new ArrayList<>();
    Backlog backlog = report.backlog();
    rows.add(row("most waiting at once", "%d", backlog.largest()));
    rows.add(row("receipts/s in the best 20 s", "%.0f", backlog.bestPerS()));
    if (backlog.lowestAtS() != null) {
      rows.add(row("receipts/s in a backlog, mean", "%.0f", backlog.meanReceiptsPerS()));
      rows.add(
          row(
              "  in its worst 5 s, from " + backlog.lowestAtS() + " s",
              "%.0f",
              backlog.lowestReceiptsPerS()));
    }
    Worst worst = report.worst().get("all");
    rows.add(row("longest wait", "%d ms", worst == null ? null : worst.longestMs()));
    rows.add(row("p99 to any answer", "%d ms", backlog.p99Ms()));
    rows.add(row("  in strict order at that best rate", "%d ms", backlog.strictP99Ms()));
    rows.add(
        row("answered within twice strict order plus 5 s", "%.2f%%", 100 * backlog.shareInOrder()));
    AfterClose close = report.afterClose();
    rows.add(row("waiting at the close", "%d", close.waiting()));
    rows.add(row("  told that it had closed", "%d", close.refusedInTime()));
    rows.add(row("  of those, cast over 2 s before", "%d", close.refusedEarly()));
    rows.add(List.of("  last answered after", seconds(close.lastAnswerS())));
    rows.add(List.of("longest wait of a later Cast", seconds(close.longestLaterWaitS())));
    rows.add(row("attempts with no answer", "%d", close.lost()));
    rows.add(row("counted ballots with no receipt", "%d", close.ballotsWithoutReceipt()));
    Report.Connections connections = report.connections();
    if (connections != null) {
      rows.add(row("connections for a visit, mean", "%.2f", connections.mean()));
      rows.add(row("  most", "%d", connections.most()));
      rows.add(row("handshakes for a visit, mean", "%.2f", connections.handshakes()));
    }
    rows.add(row("slots not fresh", "%d", report.clientCounters().get(Counters.STANDBY_SLOTS)));
    return new Table(List.of("the crowd", "figure"), rows);
  }

  private static List<String> row(String label, String format, @Nullable Number value) {
    return List.of(label, value == null ? "-" : String.format(Locale.ROOT, format, value));
  }

  private static Table roles(Report report) {
    List<List<String>> rows = new ArrayList<>();
    report.roles().forEach((role, used) -> rows.add(usage(role, used)));
    rows.add(usage("all servers", report.servers()));
    return new Table(
        List.of("role", "processes", "CPU", "CPU us/ballot", "once warmed", "peak MiB each"), rows);
  }

  private static List<String> usage(String role, Report.RoleUsage used) {
    return List.of(
        role,
        "" + used.processes(),
        seconds(used.cpuSeconds()),
        "" + used.cpuUsPerBallot(),
        "" + used.warmedCpuUsPerBallot(),
        "" + used.peakMemoryMib());
  }

  private static String seconds(@Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, "%.2f s", value);
  }
}
