package org.quorate.lab.drill.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.quorate.base.Json;
import org.quorate.boardclient.lights.LightReader;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.ElectionFolder;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.Narrator;
import org.quorate.lab.drill.lights.LightSite;
import org.quorate.lab.drill.time.Pauses;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Manifest;
import org.slf4j.LoggerFactory;

/**
 * The main class of a load generator on the drill's own machine. It plays one election after
 * another, as lines on standard input say, and exits when that ends, so it cannot outlive the
 * drill.
 *
 * <p>Each election takes three lines: a {@link Part}, any line once the nodes are up, and the
 * start. It answers the second with {@link #READY}, and the third with its counts and then {@link
 * #DONE}.
 */
public final class GeneratorMain {
  static final String READY = "ready";
  static final String COUNTS = "counts ";
  static final String DONE = "done";

  private static final Duration COUNT_EVERY = Duration.ofMillis(250);

  /** One generator's part in the election that {@link LocalElection} made in this folder. */
  record Part(Workload workload, String election, int share, int shares, double fromS) {
    Path summaryFile() {
      return Path.of(election).resolveSibling("load-" + share + ".json");
    }

    Path historyFile() {
      return Path.of(election).resolveSibling("load-" + share + ".jsonl");
    }
  }

  private GeneratorMain() {}

  public static void main(String[] args) {
    Pauses.noteIfAsked();
    BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    Thread.ofPlatform().name("orders").start(() -> listen(lines));
    try {
      while (true) {
        play(Json.read(lines.take().getBytes(UTF_8), Part.class), lines);
      }
    } catch (Throwable e) {
      LoggerFactory.getLogger(GeneratorMain.class).error("the load generator failed", e);
      Runtime.getRuntime().halt(1);
    }
  }

  private static void listen(BlockingQueue<String> lines) {
    try {
      new BufferedReader(new InputStreamReader(System.in, UTF_8)).lines().forEach(lines::add);
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void play(Part part, BlockingQueue<String> lines)
      throws IOException, InterruptedException {
    LocalElection election = LocalElection.open(Path.of(part.election()));
    Manifest manifest = ElectionFolder.readManifest(election.electionDir());
    Path lights = LightSite.folderOf(Path.of(part.election()));
    try (LoadGenerator generator =
        new LoadGenerator(
            part.workload(),
            manifest,
            election.credentials()::credential,
            part.share(),
            part.shares(),
            new LightReader(manifest, RecordSource.folder(lights), System::nanoTime))) {
      generator.leaveOutFirst(part.fromS());
      generator.warmUp();
      var _ = lines.take();
      generator.connect();
      System.out.println(READY);
      LoadClock clock = new LoadClock(Instant.parse(lines.take()));
      try (Background<Boolean> _ = new Background<>("counts", () -> keepTelling(generator))) {
        generator
            .run(clock, new Narrator(clock, System.err::println))
            .write(part.summaryFile(), part.historyFile());
      }
      tell(generator);
    }
    System.out.println(DONE);
  }

  private static boolean keepTelling(LoadGenerator generator) throws InterruptedException {
    while (true) {
      tell(generator);
      Thread.sleep(COUNT_EVERY);
    }
  }

  private static void tell(LoadGenerator generator) {
    System.out.println(COUNTS + generator.receipts() + " " + generator.waiting());
  }
}
