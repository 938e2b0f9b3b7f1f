package org.quorate.lab.drill.time;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.history.Spent;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.report.Waits;
import org.quorate.lab.drill.time.MachineReading.State;
import org.quorate.lab.drill.time.MachineTrace.ProcessTrace;
import org.quorate.lab.drill.workload.Schedule;
import org.quorate.lab.drill.workload.Workload;

/**
 * The seconds from one change of the load or the faults to the next. Waits are of those who cast in
 * it, and steps are those that ended in it.
 */
public record Window(
    int fromS,
    int toS,
    List<String> changes,
    double castsPerS,
    double receiptsPerS,
    Waits waits,
    Map<String, Histogram> steps,
    Map<String, Role> roles,
    Members all,
    Members slowest) {
  /**
   * The processes of one role, and their machines in the order of the time that was not idle.
   *
   * @param cores the CPU of all the processes together
   * @param mostPaused the share of its time that the most paused process stood still
   */
  public record Role(
      int processes,
      double cores,
      long cpuUsPerReceipt,
      double mostPaused,
      int longestPauseMs,
      Busy median,
      Busy ninetieth,
      Busy busiest) {}

  /**
   * One machine.
   *
   * @param shares of its cores' time, by state
   * @param roleCores the CPU of the role's processes on it
   */
  public record Busy(
      String machine, Map<String, Double> shares, double sentMbitPerS, double roleCores) {}

  /**
   * What some members waited for, from Cast to any answer.
   *
   * @param meanMs by cause, for those who voted from home
   * @param tries the mean number of nodes that they asked
   * @param hasty the share who reviewed for under a second
   */
  public record Members(
      int count, int leastMs, Map<String, Long> meanMs, double tries, double hasty) {}

  static Window of(
      int fromS,
      int toS,
      List<String> changes,
      Workload workload,
      List<AttemptRecord> voters,
      Map<String, Histogram> steps,
      List<MachineTrace> machines) {
    Seconds seconds = new Seconds(fromS, toS);
    List<AttemptRecord> cast =
        voters.stream()
            .filter(voter -> seconds.hold(voter.castMs()))
            .sorted(Comparator.comparingInt(AttemptRecord::waitMs))
            .toList();
    double receiptsPerS =
        voters.stream().filter(a -> a.hasReceipt() && seconds.hold(a.endedMs())).count()
            / (double) (toS - fromS);
    Map<String, Role> roles = new TreeMap<>();
    machines.stream()
        .flatMap(machine -> machine.processes().stream().map(ProcessTrace::role))
        .distinct()
        .forEach(role -> roles.put(role, role(role, machines, seconds, receiptsPerS)));
    return new Window(
        fromS,
        toS,
        changes,
        round((double) cast.size() / (toS - fromS)),
        round(receiptsPerS),
        Waits.of(cast.stream()),
        steps,
        roles,
        members(workload, cast),
        members(workload, cast.subList(cast.size() - Math.ceilDiv(cast.size(), 100), cast.size())));
  }

  private record Seconds(int fromS, int toS) {
    boolean hold(int ms) {
      return ms >= fromS * 1000L && ms < toS * 1000L;
    }

    List<Integer> of(MachineTrace machine, List<Integer> figures) {
      return figures.subList(
          Math.clamp(fromS - machine.fromS(), 0, figures.size()),
          Math.clamp(toS - machine.fromS(), 0, figures.size()));
    }

    /** The mean of figures that count thousandths. */
    double mean(MachineTrace machine, List<Integer> figures) {
      return Window.mean(of(machine, figures), figure -> figure / 1000.0);
    }
  }

  private static Role role(
      String role, List<MachineTrace> machines, Seconds seconds, double receiptsPerS) {
    List<Busy> busy = new ArrayList<>();
    int processes = 0;
    double mostPaused = 0;
    int longestPause = 0;
    for (MachineTrace machine : machines) {
      List<ProcessTrace> own =
          machine.processes().stream().filter(process -> process.role().equals(role)).toList();
      double cores = 0;
      for (ProcessTrace process : own) {
        processes++;
        cores += seconds.mean(machine, process.cpuMs());
        mostPaused = Math.max(mostPaused, seconds.mean(machine, process.pausedMs()));
        longestPause =
            seconds.of(machine, process.longestPauseMs()).stream().reduce(longestPause, Math::max);
      }
      if (!own.isEmpty()) {
        Map<String, Double> shares = new LinkedHashMap<>();
        machine.perMille().forEach((state, it) -> shares.put(state, seconds.mean(machine, it)));
        double megabits = round(Byte.SIZE * seconds.mean(machine, machine.sentKb()));
        busy.add(new Busy(machine.name(), shares, megabits, round(cores)));
      }
    }
    busy.sort(Comparator.comparingDouble(Window::notIdle));
    double cores = busy.stream().mapToDouble(Busy::roleCores).sum();
    return new Role(
        processes,
        round(cores),
        receiptsPerS == 0 ? 0 : Math.round(cores * 1e6 / receiptsPerS),
        mostPaused,
        longestPause,
        rank(busy, 50),
        rank(busy, 90),
        busy.getLast());
  }

  private static double notIdle(Busy machine) {
    return Stream.of(State.values())
        .filter(state -> state != State.IDLE)
        .mapToDouble(state -> machine.shares().getOrDefault(state.toString(), 0.0))
        .sum();
  }

  private static Members members(Workload workload, List<AttemptRecord> byWait) {
    List<Spent> spent = byWait.stream().map(AttemptRecord::spent).filter(Objects::nonNull).toList();
    Map<String, Long> meanMs = new LinkedHashMap<>();
    if (!spent.isEmpty()) {
      meanMs.put("home", Math.round(mean(spent, Spent::home)));
      meanMs.put("silent", Math.round(mean(spent, Spent::silent)));
      meanMs.put("line", Math.round(mean(spent, Spent::line)));
      meanMs.put("sealer", Math.round(mean(spent, Spent::sealer)));
      meanMs.put("board", Math.round(mean(spent, Spent::board)));
    }
    return new Members(
        byWait.size(),
        byWait.isEmpty() ? 0 : byWait.getFirst().waitMs(),
        meanMs,
        mean(spent, Spent::tries),
        mean(byWait, voter -> Schedule.isHasty(workload, voter.member()) ? 1 : 0));
  }

  private static <T> double mean(List<T> items, ToDoubleFunction<T> figure) {
    return round(items.stream().mapToDouble(figure).average().orElse(0));
  }

  static <T> T rank(List<T> sorted, int percent) {
    return sorted.get(Math.ceilDiv(sorted.size() * percent, 100) - 1);
  }

  private static double round(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
