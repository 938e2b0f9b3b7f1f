package org.quorate.lab.drill.report;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.check.PromiseVerdict;
import org.quorate.lab.drill.report.Report.FaultEffect;
import org.quorate.lab.drill.report.Report.Outage;
import org.quorate.lab.drill.workload.Fault;

/** A report's figures as rows of text, which the terminal and the page both show. */
record Table(List<String> headings, List<List<String>> rows) {
  /** The tables that have something to show. */
  static List<Table> of(Report report) {
    return List.of(
            promises(report), attempts(report), waits(report), outages(report), roles(report))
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
    for (FaultEffect effect : report.faults()) {
      Fault fault = effect.fault();
      addWaits(rows, seconds(fault.atS()) + ": " + fault.label(), effect.afterStart());
      addWaits(rows, "  while it lasted", effect.during());
      addWaits(rows, seconds(fault.endS()) + ": end of " + fault.label(), effect.afterEnd());
    }
    return new Table(List.of("wait in ms", "receipts", "p50", "p99", "p99.9", "max"), rows);
  }

  private static void addWaits(List<List<String>> rows, String label, @Nullable Waits w) {
    if (w != null && w.count() > 0) {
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

  private static Table roles(Report report) {
    List<List<String>> rows = new ArrayList<>();
    report
        .roles()
        .forEach(
            (role, used) ->
                rows.add(
                    List.of(
                        role,
                        "" + used.processes(),
                        seconds(used.cpuSeconds()),
                        "" + used.cpuUsPerBallot(),
                        "" + used.peakMemoryMib())));
    return new Table(List.of("role", "processes", "CPU", "CPU us/ballot", "peak MiB each"), rows);
  }

  private static String seconds(@Nullable Double value) {
    return value == null ? "-" : String.format(Locale.ROOT, "%.2f s", value);
  }
}
