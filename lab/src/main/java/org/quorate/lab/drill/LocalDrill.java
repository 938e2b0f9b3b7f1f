package org.quorate.lab.drill;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.quorate.election.Progress;
import org.quorate.lab.drill.cluster.FaultPlayer;
import org.quorate.lab.drill.cluster.NodeProcess.Crash;
import org.quorate.lab.drill.cluster.UsageMeter;
import org.quorate.lab.drill.judge.Extender;
import org.quorate.lab.drill.judge.Judge;
import org.quorate.lab.drill.judge.OutputFolder;
import org.quorate.lab.drill.judge.Stage;
import org.quorate.lab.drill.load.GeneratorPool;
import org.quorate.lab.drill.load.LoadSummary;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.Usage;
import org.quorate.lab.drill.time.MachineTrace;
import org.quorate.lab.drill.time.Tracer;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.PlannedDeadline;
import org.quorate.lab.drill.workload.Workload;

/** A whole drill on this machine: set-up, nodes, load, faults, close, audit and report. */
public final class LocalDrill {
  /** Time for the threads that play the load and the faults to start. */
  private static final long LEAD_MS = 300;

  /** Plays the voters, as {@link GeneratorPool#play} does. */
  public interface Voters {
    List<LoadSummary.WithHistory> play(Instant start, Consumer<String> say)
        throws IOException, InterruptedException;

    /** As {@link Stage#holdClose}. */
    default void holdClose() throws InterruptedException {}
  }

  private LocalDrill() {}

  /**
   * Runs the workload and fills {@code out}. The nodes' keys and data are in {@code out/cluster}
   * meanwhile, and stay there if a promise is broken.
   *
   * @param cold whether to start the load on JVMs that have done nothing yet
   */
  public static Report run(
      Workload workload, List<String> questions, Path out, boolean cold, PrintStream progress)
      throws IOException, InterruptedException {
    return run(workload, questions, out, cold, GeneratorPool.neededFor(workload), progress);
  }

  /** The same, with this many load generators. */
  public static Report run(
      Workload workload,
      List<String> questions,
      Path out,
      boolean cold,
      int generatorCount,
      PrintStream progress)
      throws IOException, InterruptedException {
    Path work = out.resolve("cluster");
    Optional<Workload> warmUp = cold ? Optional.empty() : DressRehearsal.before(workload);
    try (OutputFolder _ = OutputFolder.claim(out)) {
      progress.printf(
          "Setting up %d members, %d authorities and %d replicas%n",
          workload.members(), Workload.AUTHORITIES, workload.replicas());
      Report report;
      try (LocalRig rig =
              LocalRig.start(
                  warmUp.orElse(workload),
                  questions,
                  warmUp.isPresent() ? work.resolve("warm-up") : work,
                  out.resolve("logs"),
                  Progress.NONE);
          GeneratorPool generators = rig.startGenerators(generatorCount)) {
        List<String> notes = new ArrayList<>();
        if (warmUp.isPresent()) {
          progress.println("Warming up the JVMs on a throwaway election");
          DressRehearsal.play(warmUp.get(), rig, generators);
          rig.moveOn(workload, questions, work, Progress.to(progress));
          notes.add(DressRehearsal.NOTE);
        }
        if (workload.serverCores() > 0) {
          notes.add("The servers shared " + workload.serverCores() + " cores.");
        }
        report = play(workload, rig, generators, generators::play, out, notes, progress::println);
      }
      if (report.ok()) {
        Folders.delete(work);
      }
      return report;
    }
  }

  /** Plays the workload on a rig that has been started and has not been voted on. */
  static Report play(
      Workload workload, LocalRig rig, Path out, List<String> notes, Consumer<String> lines)
      throws IOException, InterruptedException {
    try (GeneratorPool generators = rig.startGenerators(GeneratorPool.neededFor(workload))) {
      return play(workload, rig, generators, generators::play, out, notes, lines);
    }
  }

  /** The same, with these generators, which {@code voters} starts. */
  public static Report play(
      Workload workload,
      LocalRig rig,
      GeneratorPool generators,
      Voters voters,
      Path out,
      List<String> notes,
      Consumer<String> lines)
      throws IOException, InterruptedException {
    rig.awaitReady(generators, workload);
    rig.cluster().confine();
    UsageMeter meter = new UsageMeter();
    meter.add(rig.samples());
    meter.loadBegins();
    Instant start = Instant.now().plusMillis(LEAD_MS);
    rig.loadBegins(start);
    LoadClock clock = new LoadClock(start);
    Narrator say = new Narrator(clock, lines);
    lines.accept("Voting starts at " + start);
    PlannedDeadline deadline = workload.deadline();
    if (deadline != null) {
      setClocks(rig, start, rig.manifest().definition().closes(), deadline.atS());
    }
    List<Tracer> tracers = rig.trace(generators, start);
    try (FaultPlayer faults =
            new FaultPlayer(workload.faults(), rig.cluster(), clock, rig.probe()::leader, say);
        Background<Boolean> _ =
            new Background<>(
                "extension", () -> Extender.play(workload, rig.election(), clock, say));
        Background<Boolean> _ =
            new Background<>("warmed", () -> meter.markWarmed(clock, workload, rig::samples));
        Background<List<LoadSummary.WithHistory>> load =
            new Background<>("load", () -> voters.play(start, say))) {
      var officerKey = rig.election().officerKeys().signing();
      return new Judge(workload, rig.manifest(), officerKey, rig.network(), clock, say)
          .run(new ThisMachine(rig, start, voters, load, faults, meter, tracers), out, notes);
    } finally {
      tracers.forEach(Tracer::close);
    }
  }

  private static void setClocks(LocalRig rig, Instant start, Instant shown, double atS)
      throws IOException {
    rig.cluster().setClocks(Duration.between(start.plusMillis(Math.round(atS * 1000)), shown));
  }

  private record ThisMachine(
      LocalRig rig,
      Instant start,
      Voters voters,
      Background<List<LoadSummary.WithHistory>> load,
      FaultPlayer faults,
      UsageMeter meter,
      List<Tracer> tracers)
      implements Stage {

    @Override
    public void awaitVoters() throws IOException, InterruptedException {
      load.join();
    }

    @Override
    public void holdClose() throws InterruptedException {
      voters.holdClose();
    }

    @Override
    public void setClocks(Instant shown, double atS) throws IOException {
      LocalDrill.setClocks(rig, start, shown, atS);
    }

    @Override
    public List<LoadSummary.WithHistory> histories() throws IOException, InterruptedException {
      return load.join();
    }

    @Override
    public List<Fault> awaitFaults() throws IOException, InterruptedException {
      faults.await();
      return faults.happened();
    }

    @Override
    public List<Usage> usage() {
      meter.add(rig.samples());
      return meter.usage();
    }

    @Override
    public List<MachineTrace.WithSteps> traces() {
      tracers.forEach(Tracer::close);
      return tracers.stream().map(Tracer::trace).toList();
    }

    @Override
    public List<String> crashes() {
      return rig.cluster().crashes().stream().map(Crash::description).toList();
    }

    @Override
    public void release() throws IOException {
      rig.cluster().close();
    }
  }
}
