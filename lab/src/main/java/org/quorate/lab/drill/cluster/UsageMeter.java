package org.quorate.lab.drill.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.report.Usage;
import org.quorate.lab.drill.workload.Workload;

/** Adds up samples into what each process has used since the load began, across restarts. */
public final class UsageMeter {
  private record Run(String process, long pid) {}

  private final Map<Run, Sample> latest = new LinkedHashMap<>();
  private final Map<Run, Double> cpuBeforeLoad = new HashMap<>();
  private final Map<Run, Double> cpuBeforeWarmed = new HashMap<>();

  public synchronized void add(Collection<Sample> samples) {
    samples.forEach(s -> latest.merge(new Run(s.process(), s.pid()), s, Sample::atLeast));
  }

  /** Leaves out the CPU time sampled so far. */
  public synchronized void loadBegins() {
    latest.forEach((run, sample) -> cpuBeforeLoad.put(run, sample.cpuSeconds()));
  }

  /** Returns once the run's warmed part has begun, and the samples of that moment are taken. */
  public boolean markWarmed(LoadClock clock, Workload workload, Supplier<List<Sample>> samples)
      throws InterruptedException {
    clock.sleepUntil(workload.warmedS());
    add(samples.get());
    synchronized (this) {
      latest.forEach((run, sample) -> cpuBeforeWarmed.put(run, sample.cpuSeconds()));
    }
    return true;
  }

  public synchronized List<Usage> usage() {
    return Usage.byProcess(latest.values().stream().map(this::sinceLoadBegan));
  }

  private Usage sinceLoadBegan(Sample s) {
    Run run = new Run(s.process(), s.pid());
    return new Usage(
        s.role(),
        s.process(),
        s.cpuSeconds() - cpuBeforeLoad.getOrDefault(run, 0.0),
        s.cpuSeconds() - cpuBeforeWarmed.getOrDefault(run, 0.0),
        s.peakBytes());
  }
}
