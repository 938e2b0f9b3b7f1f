package org.quorate.lab.independent;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the scenarios, a few at a time, and says how each ended. */
public final class IndependentCheck {
  private static final int FAULTS_SHOWN = 6;

  private IndependentCheck() {}

  /**
   * Returns whether every scenario passed.
   *
   * @param names the scenarios to run; all if it is empty
   */
  public static boolean run(
      List<String> names, Path out, int firstPort, int atOnce, PrintStream say) throws IOException {
    List<Scenario> chosen =
        names.isEmpty() ? Scenario.ALL : names.stream().distinct().map(Scenario::named).toList();
    if (atOnce < 1) {
      throw new IllegalArgumentException("--at-once must be 1 or more.");
    }
    if (Files.exists(out)) {
      throw new IllegalArgumentException(out + " exists. Name a new folder.");
    }
    Launcher launcher = new Launcher(out.toAbsolutePath().resolve("release"));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly)));
    List<CompletableFuture<Boolean>> passed = new ArrayList<>();
    try (ExecutorService lanes = Executors.newFixedThreadPool(atOnce)) {
      int ports = firstPort;
      for (Scenario scenario : chosen) {
        Path dir = out.toAbsolutePath().resolve(scenario.name());
        ScenarioRun run = new ScenarioRun(scenario, dir, ports, launcher);
        passed.add(CompletableFuture.supplyAsync(() -> report(scenario, run, say), lanes));
        ports += scenario.ports();
      }
    }
    long good = passed.stream().filter(CompletableFuture::join).count();
    say.printf("%d of %d scenarios passed. Their logs are in %s.%n", good, passed.size(), out);
    return good == passed.size();
  }

  private static boolean report(Scenario scenario, ScenarioRun run, PrintStream say) {
    long began = System.currentTimeMillis();
    ScenarioRun.Ending ending = run.run();
    boolean passed = ending.faults().isEmpty();
    say.printf(
        "%-16s %s in %d s: %s%n%s",
        scenario.name(),
        passed ? "passed" : "FAILED",
        (System.currentTimeMillis() - began) / 1000,
        ending.figures(),
        ending.faults().stream().limit(FAULTS_SHOWN).map("  %s%n"::formatted).collect(joining()));
    return passed;
  }
}
