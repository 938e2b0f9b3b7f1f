package org.quorate.lab.drill.time;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.Sample;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.report.TimedStep;
import org.quorate.lab.drill.time.MachineReading.State;
import org.quorate.lab.drill.time.MachineTrace.ProcessTrace;

/** Reads one machine and the drill's processes on it, in every second of the load. */
public final class Tracer implements AutoCloseable {
  /**
   * What there is to trace.
   *
   * @param alone whether the whole drill is on this machine, so that its traffic is loopback's
   * @param logs where the processes note their {@link Pauses}
   * @param samples of every process that has run, dead or alive
   * @param steps the running totals of each worker that answers, by its address
   */
  public record Machine(
      String name,
      boolean alone,
      Cores cores,
      Milestones milestones,
      Path logs,
      Supplier<List<Sample>> samples,
      Supplier<Map<String, Map<String, Histogram>>> steps) {}

  private record Reading(double atS, MachineReading machine, Map<String, Double> cpuSeconds) {}

  private final Machine machine;
  private final Instant start;
  private final LoadClock clock;
  private final int fromS;
  private final List<Integer> cores;
  private final List<Reading> readings = new ArrayList<>();
  private final Map<String, String> roles = new TreeMap<>();
  private final Map<Integer, Map<String, Histogram>> steps = new TreeMap<>();
  private final List<Background<Boolean>> threads;

  public Tracer(Machine machine, Instant start) {
    this.machine = machine;
    this.start = start;
    clock = new LoadClock(start);
    fromS = Math.max(0, (int) Math.ceil(clock.seconds()));
    cores = machine.cores().orAllowed();
    // Apart, since a worker that is paused holds up its question.
    threads =
        List.of(new Background<>("trace", this::read), new Background<>("steps", this::readSteps));
  }

  private boolean read() throws InterruptedException {
    // A process that cannot be read reads as zero, and all its time would then count again.
    Map<Long, Sample> runs = new HashMap<>();
    for (int s = fromS; ; s = (int) clock.seconds() + 1) {
      clock.sleepUntil(s);
      double atS = clock.seconds();
      MachineReading now = MachineReading.now(cores);
      List<Sample> samples = machine.samples().get();
      Map<String, Double> cpu = new HashMap<>();
      samples.forEach(sample -> runs.merge(sample.pid(), sample, Sample::atLeast));
      runs.values()
          .forEach(sample -> cpu.merge(sample.process(), sample.cpuSeconds(), Double::sum));
      synchronized (this) {
        samples.forEach(sample -> roles.put(sample.process(), sample.role()));
        if (readings.isEmpty() || !now.lacksPartOf(readings.getLast().machine)) {
          readings.add(new Reading(readings.isEmpty() ? fromS : atS, now, cpu));
        }
      }
    }
  }

  private boolean readSteps() throws InterruptedException {
    clock.sleepUntil(fromS);
    Map<String, Map<String, Histogram>> totals = new HashMap<>(machine.steps().get());
    for (int s = fromS + 1; ; s = (int) clock.seconds() + 1) {
      clock.sleepUntil(s);
      List<Map<String, Histogram>> added = new ArrayList<>();
      machine
          .steps()
          .get()
          .forEach((worker, now) -> added.add(since(totals.put(worker, now), now)));
      synchronized (this) {
        steps.put(s - 1, TimedStep.join(added));
      }
    }
  }

  private static Map<String, Histogram> since(
      @Nullable Map<String, Histogram> before, Map<String, Histogram> now) {
    Map<String, Histogram> added = new HashMap<>(now);
    if (before != null) {
      before.forEach((step, old) -> added.computeIfPresent(step, (_, all) -> all.since(old)));
    }
    return added;
  }

  /** All that it has read so far. */
  public synchronized MachineTrace.WithSteps trace() {
    Map<String, List<Integer>> perMille = new LinkedHashMap<>();
    for (State state : State.values()) {
      perMille.put(state.toString(), each((a, b) -> b.machine.perMilleSince(a.machine, state)));
    }
    List<Integer> sentKb =
        each((a, b) -> b.machine.sentSince(a.machine, machine.alone()) / 1e3 / (b.atS - a.atS));
    return new MachineTrace.WithSteps(
        new MachineTrace(
            machine.name(),
            MachineReading.processor(),
            cores.size(),
            fromS,
            perMille,
            sentKb,
            roles.entrySet().stream().map(it -> process(it.getValue(), it.getKey())).toList(),
            machine.milestones().secondsSince(start)),
        new TreeMap<>(steps));
  }

  private ProcessTrace process(String role, String name) {
    List<Integer> cpuMs =
        each(
            (a, b) ->
                (b.cpuSeconds.getOrDefault(name, 0.0) - a.cpuSeconds.getOrDefault(name, 0.0))
                    * 1000
                    / (b.atS - a.atS));
    int[] paused = new int[cpuMs.size()];
    int[] longest = new int[cpuMs.size()];
    for (Pauses.Pause pause : Pauses.read(machine.logs(), name)) {
      long at = Math.floorDiv(pause.atMs() - start.toEpochMilli(), 1000) - fromS;
      if (at >= 0 && at < paused.length) {
        paused[(int) at] += pause.ms();
        longest[(int) at] = Math.max(longest[(int) at], pause.ms());
      }
    }
    return new ProcessTrace(
        role,
        name,
        cpuMs,
        Arrays.stream(paused).boxed().toList(),
        Arrays.stream(longest).boxed().toList());
  }

  /** A figure for each second. One that had no reading of its own shares the next one's. */
  private List<Integer> each(ToDoubleBiFunction<Reading, Reading> between) {
    List<Integer> seconds = new ArrayList<>();
    for (int i = 1; i < readings.size(); i++) {
      double figure = between.applyAsDouble(readings.get(i - 1), readings.get(i));
      while (fromS + seconds.size() < (int) readings.get(i).atS) {
        seconds.add((int) Math.max(0, Math.round(figure)));
      }
    }
    return seconds;
  }

  @Override
  public void close() {
    threads.forEach(Background::close);
  }
}
