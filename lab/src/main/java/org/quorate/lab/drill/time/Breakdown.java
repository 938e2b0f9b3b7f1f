package org.quorate.lab.drill.time;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.report.TimedStep;
import org.quorate.lab.drill.time.Milestones.Phase;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Workload;

/** Where a drill's time went: the field {@code time} of report.json. */
public record Breakdown(
    List<Finish> phases,
    List<Window> windows,
    List<MachineTrace> machines,
    List<GeneratorLag> generators) {
  /** Changes that are closer than this many seconds begin one window. */
  private static final int SHORTEST_S = 2;

  /**
   * What the machines and the voters timed.
   *
   * @param steps each machine's and each generator's, by the second in which they ended
   * @param talliedS when each counter published the tally, by its name
   * @param lateMs how far each generator was behind in each second, in the order of the shares
   */
  public record Timings(
      List<MachineTrace> machines,
      List<Map<Integer, Map<String, Histogram>>> steps,
      Map<String, Double> talliedS,
      List<List<Integer>> lateMs) {
    public static final Timings NONE = new Timings(List.of(), List.of(), Map.of(), List.of());
  }

  /** The seconds at which the first, half, 90% and all of the machines had finished a phase. */
  public record Finish(
      String phase,
      int machines,
      double firstS,
      double halfS,
      double ninetyS,
      double allS,
      String last) {}

  /** The voters are the attempts that count for waits. */
  public static Breakdown of(
      Workload workload,
      List<Fault> faults,
      List<AttemptRecord> voters,
      double closeS,
      Timings timings) {
    Map<String, MachineTrace> byName = new LinkedHashMap<>();
    timings.machines().forEach(one -> byName.merge(one.name(), one, MachineTrace::with));
    List<MachineTrace> machines = List.copyOf(byName.values());
    int endS = machines.stream().mapToInt(m -> m.fromS() + m.sentKb().size()).max().orElse(0);
    TreeMap<Integer, List<String>> changes = changes(workload, faults, closeS, endS);
    List<Window> windows = new ArrayList<>();
    changes.forEach(
        (fromS, labels) -> {
          Integer next = changes.higherKey(fromS);
          int toS = next == null ? endS : next;
          List<Map<String, Histogram>> steps =
              timings.steps().stream()
                  .flatMap(seconds -> seconds.entrySet().stream())
                  .filter(second -> second.getKey() >= fromS && second.getKey() < toS)
                  .map(Map.Entry::getValue)
                  .toList();
          windows.add(
              Window.of(fromS, toS, labels, workload, voters, TimedStep.join(steps), machines));
        });
    return new Breakdown(
        phases(machines, timings.talliedS()),
        windows,
        machines,
        GeneratorLag.of(timings.lateMs(), voters));
  }

  /** Each start or end of a fault or of a phase of arrivals, and the close, by its second. */
  private static TreeMap<Integer, List<String>> changes(
      Workload workload, List<Fault> faults, double closeS, int endS) {
    record Change(double atS, String label) {}
    List<Change> all = new ArrayList<>();
    double atS = 0;
    for (Workload.Phase phase : workload.phases()) {
      long from = Math.round(phase.fromPerS());
      long to = Math.round(phase.toPerS());
      all.add(new Change(atS, (from == to ? "" : from + " to ") + to + " come a second"));
      atS += phase.seconds();
    }
    all.add(new Change(atS, "no more come"));
    all.add(new Change(closeS, "the close"));
    for (Fault fault : faults) {
      all.add(new Change(fault.atS(), fault.label()));
      all.add(new Change(fault.endS(), "end of " + fault.label()));
    }
    all.sort(Comparator.comparingDouble(Change::atS));
    TreeMap<Integer, List<String>> changes = new TreeMap<>();
    for (Change change : all) {
      long second = Math.round(change.atS());
      if (second < endS) {
        boolean apart = changes.isEmpty() || second >= changes.lastKey() + SHORTEST_S;
        changes
            .computeIfAbsent(apart ? (int) second : changes.lastKey(), _ -> new ArrayList<>())
            .add(change.label());
      }
    }
    return changes;
  }

  private static List<Finish> phases(List<MachineTrace> machines, Map<String, Double> talliedS) {
    TreeSet<Finish> finishes =
        new TreeSet<>(Comparator.comparingDouble(Finish::halfS).thenComparing(Finish::phase));
    for (String phase : Arrays.stream(Phase.values()).map(Phase::toString).toList()) {
      Map<String, Double> reached =
          new TreeMap<>(phase.equals(Phase.TALLY.toString()) ? talliedS : Map.of());
      machines.forEach(m -> reached.compute(m.name(), (_, _) -> m.phases().get(phase)));
      var sorted = reached.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
      if (!sorted.isEmpty()) {
        finishes.add(
            new Finish(
                phase,
                sorted.size(),
                sorted.getFirst().getValue(),
                Window.rank(sorted, 50).getValue(),
                Window.rank(sorted, 90).getValue(),
                sorted.getLast().getValue(),
                sorted.getLast().getKey()));
      }
    }
    return List.copyOf(finishes);
  }
}
