package org.quorate.lab.drill.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.report.Timeline.Span;
import org.quorate.lab.drill.workload.Fault;

/**
 * The time from one change of the faults in force to the next, or to the close.
 *
 * @param change what started or ended
 * @param first the waits of those who cast in its first 5 s
 * @param rest the waits of those who cast later in it
 * @param lost how many who cast in it got no answer, and so are in neither
 */
public record FaultWindow(
    double fromS, double toS, String change, Waits first, Waits rest, long lost) {
  private static final double FIRST_S = 5;

  /** Faults that are planned for one instant really happen a little apart. */
  private static final double TOGETHER_S = 1;

  private record Change(double atS, String label) {}

  static List<FaultWindow> of(List<Fault> faults, List<AttemptRecord> voters, double closeS) {
    List<Change> changes = new ArrayList<>();
    for (Fault fault : faults) {
      changes.add(new Change(fault.atS(), fault.label()));
      changes.add(new Change(fault.endS(), "end of " + fault.label()));
    }
    changes.sort(Comparator.comparingDouble(Change::atS));
    TreeMap<Double, List<String>> together = new TreeMap<>();
    for (Change change : changes) {
      if (change.atS() < closeS) {
        boolean apart = together.isEmpty() || change.atS() >= together.lastKey() + TOGETHER_S;
        together
            .computeIfAbsent(apart ? change.atS() : together.lastKey(), _ -> new ArrayList<>())
            .add(change.label());
      }
    }
    List<FaultWindow> windows = new ArrayList<>();
    together.forEach(
        (fromS, labels) -> {
          double toS = Objects.requireNonNullElse(together.higherKey(fromS), closeS);
          double settledS = Math.min(toS, fromS + FIRST_S);
          windows.add(
              new FaultWindow(
                  Reports.round(fromS),
                  Reports.round(toS),
                  labels.getFirst()
                      + (labels.size() > 1 ? " and " + (labels.size() - 1) + " more" : ""),
                  Waits.of(Reports.castIn(new Span(fromS, settledS), voters)),
                  Waits.of(Reports.castIn(new Span(settledS, toS), voters)),
                  Reports.castIn(new Span(fromS, toS), voters)
                      .filter(AttemptRecord::isLost)
                      .count()));
        });
    return windows;
  }
}
