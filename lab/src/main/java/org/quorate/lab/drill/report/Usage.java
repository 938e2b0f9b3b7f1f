package org.quorate.lab.drill.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What one process used.
 *
 * @param cpuSeconds CPU time from the start of the load, so without the first start and warm-up
 * @param warmedCpuSeconds the part of it since {@link Workload#warmedS}
 * @param peakMemoryBytes its largest resident size, or 0 where the system does not tell
 */
public record Usage(
    String role, String process, double cpuSeconds, double warmedCpuSeconds, long peakMemoryBytes) {
  /** The role of the load generators. */
  public static final String VOTERS = "voters";

  /** The role of what gathers the lights. */
  public static final String LIGHTS = "lights";

  boolean ofAServer() {
    return !role.equals(VOTERS) && !role.equals(LIGHTS);
  }

  /** Joins the runs of each process, from before and after its restarts. */
  public static List<Usage> byProcess(Stream<Usage> runs) {
    Map<String, Usage> processes = new TreeMap<>();
    runs.forEach(run -> processes.merge(run.process(), run, Usage::plus));
    return List.copyOf(processes.values());
  }

  private Usage plus(Usage other) {
    return new Usage(
        role,
        process,
        cpuSeconds + other.cpuSeconds,
        warmedCpuSeconds + other.warmedCpuSeconds,
        Math.max(peakMemoryBytes, other.peakMemoryBytes));
  }
}
