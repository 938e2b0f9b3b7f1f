package org.quorate.lab.drill.time;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.lab.drill.report.Histogram;

/**
 * What one machine did. Each list has a number for each second of the load from {@code fromS}.
 *
 * @param perMille for each state of a core, the thousandths of the cores' time that it took
 * @param phases the second at which the machine finished each phase, which is negative before the
 *     load
 */
public record MachineTrace(
    String name,
    String processor,
    int cores,
    int fromS,
    Map<String, List<Integer>> perMille,
    List<Integer> sentKb,
    List<ProcessTrace> processes,
    Map<String, Double> phases) {
  /** One process, across its restarts. */
  public record ProcessTrace(
      String role,
      String name,
      List<Integer> cpuMs,
      List<Integer> pausedMs,
      List<Integer> longestPauseMs) {}

  /** With the steps that its workers timed, by the second in which they ended. */
  public record WithSteps(MachineTrace machine, Map<Integer, Map<String, Histogram>> steps) {}

  /** A machine with both nodes and voters is traced twice. This has the processes of both. */
  MachineTrace with(MachineTrace other) {
    Map<String, Double> later = new LinkedHashMap<>(phases);
    other.phases.forEach((phase, s) -> later.merge(phase, s, Math::max));
    return new MachineTrace(
        name,
        processor,
        cores,
        fromS,
        perMille,
        sentKb,
        other.fromS == fromS
            ? Stream.concat(processes.stream(), other.processes.stream()).toList()
            : processes,
        later);
  }
}
