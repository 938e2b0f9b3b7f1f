package org.quorate.lab.drill.soak;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.DrillJson;
import org.quorate.lab.drill.Folders;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.LocalDrill;
import org.quorate.lab.drill.LocalRig;
import org.quorate.lab.drill.judge.OutputFolder;
import org.quorate.lab.drill.load.GeneratorPool;
import org.quorate.lab.drill.load.LoadSummary;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.workload.LongElection;
import org.quorate.lab.drill.workload.Workload;

/** Plays a {@link LongElection} on this machine, and notes what its nodes hold. */
public final class LongDrill {
  /** Each node is read about this many times, but no more often than a reading allows. */
  private static final int READINGS = 40;

  private static final double LEAST_GAP_S = 30;

  private final LongElection election;
  private final LocalRig rig;
  private final GeneratorPool generators;
  private final Path out;

  private LongDrill(LongElection election, LocalRig rig, GeneratorPool generators, Path out) {
    this.election = election;
    this.rig = rig;
    this.generators = generators;
    this.out = out;
  }

  /** The earlier release, if there is one, sets it up and runs it until the pause. */
  public static Report run(
      LongElection election, @Nullable EarlierRelease earlier, Path out, PrintStream progress)
      throws IOException, InterruptedException {
    Workload workload = election.workload();
    Path work = out.resolve("cluster");
    Path logs = out.resolve("logs");
    try (OutputFolder _ = OutputFolder.claim(out)) {
      Files.writeString(out.resolve("long-workload.json"), DrillJson.pretty(workload));
      progress.printf("Setting up %d members%n", workload.members());
      Report report;
      try (LocalRig rig =
              LocalRig.start(
                  workload, workload.questionTexts(), work, logs, Progress.NONE, earlier);
          GeneratorPool generators = rig.startGenerators(GeneratorPool.neededFor(workload))) {
        report = new LongDrill(election, rig, generators, out).play(earlier, progress::println);
      }
      if (report.ok()) {
        Folders.delete(work);
      }
      return report;
    }
  }

  private Report play(@Nullable EarlierRelease earlier, Consumer<String> lines)
      throws IOException, InterruptedException {
    List<String> notes = new ArrayList<>(List.of("resources.md shows what the nodes held."));
    if (earlier == null) {
      return play(generators::play, notes, lines);
    }
    notes.add("Release 0.6.0 ran the election for its first %.0f s.".formatted(election.pauseS()));
    generators.leaveOutFirst(election.pauseS());
    rig.awaitReady();
    try (var morning = earlier.voters(election.morning(), rig.setUp(), out.resolve("logs"))) {
      return play((start, say) -> upgrade(morning, start, say), notes, lines);
    }
  }

  private Report play(LocalDrill.Voters voters, List<String> notes, Consumer<String> lines)
      throws IOException, InterruptedException {
    Workload workload = election.workload();
    double everyS = Math.max(LEAST_GAP_S, workload.seconds() / READINGS);
    LocalDrill.Voters watched =
        (start, say) -> {
          try (Background<Boolean> readings =
              new Background<>(
                  "resources",
                  () ->
                      new ResourceLog(out)
                          .watch(rig.cluster().nodes(), entries(), new LoadClock(start), everyS))) {
            List<LoadSummary.WithHistory> seen = voters.play(start, say);
            if (readings.isDone()) {
              var _ = readings.join();
            }
            return seen;
          }
        };
    return LocalDrill.play(workload, rig, generators, watched, out, notes, lines);
  }

  /** The longest log that a replica has shown so far. */
  private LongSupplier entries() {
    AtomicLong longest = new AtomicLong();
    return () -> {
      rig.probe().replicas().values().forEach(it -> longest.accumulateAndGet(it.size(), Math::max));
      return longest.get();
    };
  }

  /** Later voters come on time, whether or not the nodes are back. */
  private List<LoadSummary.WithHistory> upgrade(
      EarlierRelease.Voters morning, Instant start, Consumer<String> say)
      throws IOException, InterruptedException {
    try (var later = new Background<>("later voters", () -> generators.play(start, say))) {
      LoadSummary.WithHistory before = morning.play(start);
      morning.close();
      say.accept("upgrading every node, after " + before.history().size() + " attempts");
      rig.cluster().upgrade();
      rig.awaitReady();
      say.accept("every node is ready again");
      List<LoadSummary.WithHistory> seen = new ArrayList<>(later.join());
      seen.set(0, seen.getFirst().after(before));
      return seen;
    }
  }
}
