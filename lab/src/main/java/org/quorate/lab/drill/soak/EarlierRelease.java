package org.quorate.lab.drill.soak;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.quorate.base.Json;
import org.quorate.election.Progress;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.Jvm;
import org.quorate.lab.drill.cluster.Layout;
import org.quorate.lab.drill.history.HistoryFile;
import org.quorate.lab.drill.load.GeneratorMain;
import org.quorate.lab.drill.load.LoadSummary;
import org.quorate.lab.drill.workload.Workload;
import tools.jackson.databind.node.ObjectNode;

/** Release 0.6.0's own set-up and voters, for a drill whose nodes begin on that release. */
public record EarlierRelease(String classPath) {
  private static final List<String> NEWER_FIELDS = List.of("real_share", "light_faults");

  /** From an unpacked release, or a checkout that has been built. */
  public static EarlierRelease at(Path folder) throws IOException {
    Path home = folder.toAbsolutePath();
    Path lib = home.resolve("lib");
    Path lab = home.resolve("lab");
    if (Files.isDirectory(home.resolve(".build"))) {
      try (Stream<Path> builds = Files.list(home.resolve(".build"))) {
        lib =
            builds
                .filter(build -> build.getFileName().toString().matches("[0-9-]+"))
                .max(Comparator.comparingLong(build -> build.toFile().lastModified()))
                .orElse(lib);
      }
      lab = lib.resolve("lab");
    }
    if (!Files.isRegularFile(lab.resolve("quorate-lab-0.6.0.jar"))) {
      throw new IOException(folder + " is not release 0.6.0 with its lab, nor a build of that");
    }
    return new EarlierRelease(lib.resolve("*") + File.pathSeparator + lab.resolve("*"));
  }

  /** It runs on the earlier release's classes, so it may use only what both releases have. */
  public static final class SetUp {
    private SetUp() {}

    public static void main(String[] args) throws IOException {
      Workload workload = Json.read(args[0].getBytes(UTF_8), Workload.class);
      Json.read(args[1].getBytes(UTF_8), Layout.class)
          .createElection(workload, workload.questionTexts(), Path.of(args[2]), Progress.NONE);
    }
  }

  /** As {@link Layout#createElection}. */
  public void createElection(Layout layout, Workload workload, Path folder, Path logs)
      throws IOException {
    Path log = Files.createDirectories(logs).resolve("earlier-set-up.log");
    List<String> arguments =
        List.of(
            known(workload).toString(), Json.MAPPER.writeValueAsString(layout), folder.toString());
    Process setUp = start(SetUp.class, arguments, log);
    if (setUp.onExit().join().exitValue() != 0) {
      throw new IOException("the earlier release could not set the election up; see " + log);
    }
  }

  /** Starts its load generator, and returns when that is ready. The nodes must be up. */
  Voters voters(Workload workload, Path election, Path logs) throws IOException {
    Path log = logs.resolve("earlier-load.log");
    // The generator writes beside the election's folder, under the name that a later one uses.
    Path link = Files.createDirectories(election.resolveSibling("earlier")).resolve("set-up");
    Files.createSymbolicLink(link, election.toAbsolutePath());
    Voters voters = new Voters(start(GeneratorMain.class, List.of(), log), link, log);
    var part =
        Map.of("workload", known(workload), "election", link.toString(), "share", 1, "shares", 1);
    voters.exchange(Json.MAPPER.writeValueAsString(part) + "\nconnect", "ready");
    return voters;
  }

  /** Its load generator. */
  record Voters(Process process, Path election, Path log) implements AutoCloseable {
    /** Returns when all have finished. It keeps none of their timings but their waits. */
    LoadSummary.WithHistory play(Instant start) throws IOException {
      exchange(start.toString(), "done");
      var summary = (ObjectNode) Json.MAPPER.readTree(election.resolveSibling("load-1.json"));
      summary.remove("max_lag_ms");
      summary.putObject("steps");
      summary.putArray("late_ms");
      return new LoadSummary.WithHistory(
          Json.MAPPER.treeToValue(summary, LoadSummary.class),
          HistoryFile.read(election.resolveSibling("load-1.jsonl")));
    }

    private void exchange(String lines, String answer) throws IOException {
      Writer input = process.outputWriter(UTF_8);
      input.append(lines).append('\n').flush();
      if (process.inputReader().lines().noneMatch(answer::equals)) {
        throw new IOException("the earlier release's load generator has stopped; see " + log);
      }
    }

    @Override
    public void close() {
      process.destroyForcibly().onExit().join();
    }
  }

  private static ObjectNode known(Workload workload) {
    ObjectNode fields = Json.MAPPER.valueToTree(workload.withFaults(List.of(), null));
    return fields.without(NEWER_FIELDS);
  }

  private Process start(Class<?> main, List<String> arguments, Path log) throws IOException {
    Jvm jvm = Jvm.forGenerators(2, Cores.ANY).on(classPath + File.pathSeparator + ownClasses());
    return new ProcessBuilder(jvm.command(main, arguments)).redirectError(log.toFile()).start();
  }

  private static Path ownClasses() throws IOException {
    try {
      return Path.of(SetUp.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IOException(e);
    }
  }
}
