package org.quorate.lab.drill.cluster;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.quorate.lab.drill.report.Usage;

/** Adds up samples into what each process has used since the load began, across restarts. */
public final class UsageMeter {
  private record Run(String process, long pid) {}

  private final Map<Run, Sample> latest = new LinkedHashMap<>();
  private final Map<Run, Double> cpuBeforeLoad = new HashMap<>();

  public synchronized void add(Collection<Sample> samples) {
    samples.forEach(s -> latest.merge(new Run(s.process(), s.pid()), s, Sample::atLeast));
  }

  /** Leaves out the CPU time sampled so far. */
  public synchronized void loadBegins() {
    latest.forEach((run, sample) -> cpuBeforeLoad.put(run, sample.cpuSeconds()));
  }

  public synchronized List<Usage> usage() {
    return Usage.byProcess(latest.values().stream().map(this::sinceLoadBegan));
  }

  private Usage sinceLoadBegan(Sample s) {
    double before = cpuBeforeLoad.getOrDefault(new Run(s.process(), s.pid()), 0.0);
    return new Usage(s.role(), s.process(), s.cpuSeconds() - before, s.peakBytes());
  }
}
