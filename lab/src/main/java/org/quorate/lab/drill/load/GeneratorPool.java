package org.quorate.lab.drill.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.Jvm;
import org.quorate.lab.drill.cluster.Sample;
import org.quorate.lab.drill.workload.Workload;

/**
 * The load generators of a drill on one machine. Each is a process, since the limit on open files
 * is a process's, and voters who used up the drill's own would keep it from playing its faults.
 */
public final class GeneratorPool implements AutoCloseable {
  /** A voter had up to four connections when every server was overloaded. */
  public static final int BACKLOG_IN_20_000_FILES = 4_500;

  /** There is room for all who arrive in this long at the peak to wait at once, and for readers. */
  private static final double WAITING_S = 30;

  private static final int FILES_FOR_A_VOTER = 3;

  /** The part of a process's files that its voters may fill. */
  private static final double USABLE = 0.8;

  private static final int PROGRESS_EVERY_S = 5;

  private final List<Child> children = new ArrayList<>();
  private double fromS;

  private GeneratorPool() {}

  /** How many this workload needs here. There is at most one for each core. */
  public static int neededFor(Workload workload) {
    return Math.min(neededFor(workload, filesEach()), Runtime.getRuntime().availableProcessors());
  }

  /** How many files a process may open. */
  static long filesEach() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean os
        ? os.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  static int neededFor(Workload workload, long filesEach) {
    if (workload.voters() == Workload.Voters.BOOTH) {
      return 1;
    }
    double present =
        Math.min(
            workload.expectedVoters(), workload.peakPerS() * (WAITING_S + workload.readingS()));
    return (int) Math.max(1, Math.ceil(present * FILES_FOR_A_VOTER / (USABLE * filesEach)));
  }

  /** Starts the processes, each with a log in {@code logs}, and returns at once. */
  public static GeneratorPool start(int count, Cores cores, Path logs) throws IOException {
    Jvm jvm = Jvm.forGenerators(count, cores);
    GeneratorPool generators = new GeneratorPool();
    try {
      for (int share = 1; share <= count; share++) {
        Path log = logs.resolve(LoadGenerator.name(share) + ".log");
        List<String> command = jvm.pausesBeside(log).command(GeneratorMain.class, List.of());
        generators.children.add(new Child(cores.confine(command), log));
      }
      return generators;
    } catch (IOException e) {
      generators.close();
      throw e;
    }
  }

  /** Another plays those who come in so many seconds. Call it before {@link #prepare}. */
  public void leaveOutFirst(double seconds) {
    fromS = seconds;
  }

  /** Has them draw their shares and warm up, and returns at once. */
  public void prepare(Workload workload, Path election) throws IOException {
    for (int i = 0; i < children.size(); i++) {
      children
          .get(i)
          .prepare(
              new GeneratorMain.Part(workload, election.toString(), i + 1, children.size(), fromS));
    }
  }

  /** Returns once all have connected to the nodes, which must be ready. */
  public void connect() throws IOException {
    for (Child child : children) {
      child.send("connect");
    }
    for (Child child : children) {
      child.await(GeneratorMain.READY);
    }
  }

  /** Returns what each saw, once every voter has finished or has been given up as lost. */
  public List<LoadSummary.WithHistory> play(Instant start, Consumer<String> say)
      throws IOException, InterruptedException {
    List<Future<LoadSummary.WithHistory>> playing = new ArrayList<>();
    for (Child child : children) {
      // Not a Background: a read from a pipe ends only with its process, whatever interrupts it.
      FutureTask<LoadSummary.WithHistory> task = new FutureTask<>(() -> child.play(start));
      Thread.ofPlatform().daemon().name("generator").start(task);
      playing.add(task);
    }
    try (Background<Boolean> _ = new Background<>("progress", () -> keepTelling(start, say))) {
      List<LoadSummary.WithHistory> seen = new ArrayList<>();
      for (Future<LoadSummary.WithHistory> task : playing) {
        seen.add(Futures.await(task));
      }
      return seen;
    }
  }

  /** How many receipts their voters hold so far. */
  public long receipts() {
    return children.stream().mapToLong(child -> child.receipts).sum();
  }

  public List<Sample> samples() {
    return IntStream.range(0, children.size())
        .mapToObj(i -> LoadGenerator.sample(i + 1, children.get(i).process.toHandle()))
        .toList();
  }

  private boolean keepTelling(Instant start, Consumer<String> say) throws InterruptedException {
    LoadClock clock = new LoadClock(start);
    for (int s = PROGRESS_EVERY_S; ; s += PROGRESS_EVERY_S) {
      clock.sleepUntil(s);
      say.accept(
          "%d receipts, %d waiting"
              .formatted(receipts(), children.stream().mapToLong(child -> child.waiting).sum()));
    }
  }

  @Override
  public void close() {
    children.forEach(child -> child.process.destroyForcibly());
    children.forEach(child -> child.process.onExit().join());
  }

  private static final class Child {
    private final Process process;
    private final Path log;
    private GeneratorMain.@Nullable Part part;
    private volatile long receipts;
    private volatile long waiting;

    Child(List<String> command, Path log) throws IOException {
      this.log = log;
      process = new ProcessBuilder(command).redirectError(log.toFile()).start();
    }

    void prepare(GeneratorMain.Part next) throws IOException {
      part = next;
      send(Json.MAPPER.writeValueAsString(next));
    }

    LoadSummary.WithHistory play(Instant start) throws IOException {
      GeneratorMain.Part played = Objects.requireNonNull(part);
      send(start.toString());
      await(GeneratorMain.DONE);
      return LoadSummary.WithHistory.read(played.summaryFile(), played.historyFile());
    }

    void send(String line) throws IOException {
      try {
        process.outputWriter(UTF_8).append(line).append('\n').flush();
      } catch (IOException e) {
        throw new IOException("a load generator has stopped; see " + log, e);
      }
    }

    void await(String word) throws IOException {
      String last = "";
      for (String line; (line = process.inputReader().readLine()) != null; ) {
        if (line.equals(word)) {
          return;
        } else if (line.startsWith(GeneratorMain.COUNTS)) {
          String[] counts = line.split(" ", -1);
          receipts = Long.parseLong(counts[1]);
          waiting = Long.parseLong(counts[2]);
        } else {
          last = " (" + line + ")"; // The JVM's own last words, such as that memory ran out.
        }
      }
      throw new IOException("a load generator has stopped" + last + "; see " + log);
    }
  }
}
