package org.quorate.lab.drill.fleet;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.election.OfficerKeyring;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.DressRehearsal;
import org.quorate.lab.drill.Folders;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.Narrator;
import org.quorate.lab.drill.cluster.NodeProcess.Crash;
import org.quorate.lab.drill.judge.Judge;
import org.quorate.lab.drill.judge.OutputFolder;
import org.quorate.lab.drill.judge.Stage;
import org.quorate.lab.drill.load.LoadSummary;
import org.quorate.lab.drill.report.Report;
import org.quorate.lab.drill.report.Usage;
import org.quorate.lab.drill.time.MachineTrace;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.WorkloadFile;
import org.quorate.protocol.definition.Manifest;

/** Judges a drill that plays on separate machines. */
public final class FleetCheck implements Stage {
  /** A load generator that is silent for this long has taken its history with it. */
  private static final int SILENCE_LIMIT_MS = 120_000;

  private static final int HISTORIES_AT_ONCE = 8;
  private static final int PROGRESS_EVERY_MS = 10_000;
  private static final Duration HOST_POLL = Duration.ofSeconds(3);

  private final Plan plan;
  private final FileSharing exchange;
  private final Path scratch;
  private final @Nullable Path outsideFaultsFile;
  private final Narrator say;

  /** The latest notice of each run of each {@code drill host}. */
  private final Map<String, HostStatus.Nodes> hosts = new ConcurrentSkipListMap<>();

  private volatile List<Fault> outsideFaults = List.of();
  private boolean votersFinished;

  private FleetCheck(
      Plan plan,
      FileSharing exchange,
      Path scratch,
      @Nullable Path outsideFaultsFile,
      Narrator say) {
    this.plan = plan;
    this.exchange = exchange;
    this.scratch = scratch;
    this.outsideFaultsFile = outsideFaultsFile;
    this.say = say;
  }

  /**
   * Follows the drill from whenever it is called, and fills {@code out}. The nodes keep running.
   *
   * @param outsideFaults lists faults that other tools caused; it is read once the voters finish
   */
  public static Report run(
      PlanFolder folder, Path out, @Nullable Path outsideFaults, PrintStream progress)
      throws IOException, InterruptedException {
    Plan plan = folder.plan();
    Path scratch = out.resolve("cluster");
    try (OutputFolder _ = OutputFolder.claim(out);
        FileSharing exchange = new FileSharing(folder)) {
      progress.println("Waiting for the election from " + plan.nodeHosts().getFirst().name());
      Manifest manifest = exchange.fetchManifest(plan.nodeHosts().getFirst(), scratch);
      var officer =
          OfficerKeyring.read(
              exchange.fetchFromSetUp(scratch, exchange.election().officerKeyFile()));
      progress.println("Waiting for " + plan.loadHosts().getFirst().name() + " to start the load");
      Instant start = exchange.awaitStart(plan.loadHosts().getFirst());
      progress.println("Voting starts at " + start);
      LoadClock clock = new LoadClock(start);
      Narrator say = new Narrator(clock, progress::println);
      FleetCheck stage = new FleetCheck(plan, exchange, scratch, outsideFaults, say);
      try (Background<Boolean> _ = new Background<>("hosts", stage::followHosts)) {
        Report report =
            new Judge(plan.workload(), manifest, officer.signing(), exchange.network(), clock, say)
                .run(stage, out, notes(plan));
        Folders.delete(scratch);
        return report;
      }
    }
  }

  private static List<String> notes(Plan plan) {
    List<String> notes = new ArrayList<>();
    if (plan.warmUp()) {
      notes.add(DressRehearsal.NOTE);
    }
    if (plan.boardOnly()) {
      notes.add("No voter was played: ready-made ballots were posted straight to the board.");
    }
    return notes;
  }

  private boolean followHosts() throws InterruptedException {
    while (true) {
      askHosts();
      Thread.sleep(HOST_POLL);
    }
  }

  private void askHosts() {
    CompletableFuture.allOf(
            plan.nodeHosts().stream()
                .map(
                    host ->
                        exchange
                            .notice(host.nodesAddress(), HostStatus.Nodes.class)
                            .thenAccept(
                                answer ->
                                    answer.ifPresent(
                                        n -> hosts.put(host.name() + " " + n.pid(), n))))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  @Override
  public synchronized void awaitVoters() throws IOException, InterruptedException {
    int allHeardMs = say.clock().millis();
    int tellAtMs = PROGRESS_EVERY_MS;
    while (!votersFinished) {
      List<Optional<HostStatus.Load>> notices = exchange.loadNotices(plan.loadHosts());
      int now = say.clock().millis();
      int silent = notices.indexOf(Optional.<HostStatus.Load>empty());
      if (silent < 0) {
        allHeardMs = now;
        votersFinished = notices.stream().allMatch(n -> n.orElseThrow().finished());
      } else if (now > allHeardMs + SILENCE_LIMIT_MS) {
        throw new IOException(
            "the load generator on %s does not answer; see its output"
                .formatted(plan.loadHosts().get(silent).name()));
      }
      if (now >= tellAtMs) {
        tellAtMs = now + PROGRESS_EVERY_MS;
        long receipts =
            notices.stream().flatMap(Optional::stream).mapToLong(n -> n.receipts()).sum();
        long waiting = notices.stream().flatMap(Optional::stream).mapToLong(n -> n.waiting()).sum();
        say.accept(receipts + " receipts, " + waiting + " waiting");
      }
      Thread.sleep(FileSharing.POLL);
    }
  }

  @Override
  public List<LoadSummary.WithHistory> histories() throws IOException, InterruptedException {
    try (ExecutorService pool = Executors.newFixedThreadPool(HISTORIES_AT_ONCE)) {
      List<LoadSummary.WithHistory> histories = new ArrayList<>();
      for (var fetched :
          plan.loadHosts().stream().map(host -> pool.submit(() -> history(host))).toList()) {
        histories.add(Futures.await(fetched));
      }
      return histories;
    }
  }

  private LoadSummary.WithHistory history(Host host) throws IOException, InterruptedException {
    return LoadSummary.WithHistory.read(
        exchange.fetch(host.loadAddress(), scratch, LoadHost.summaryFile(plan, host)),
        exchange.fetch(host.loadAddress(), scratch, LoadHost.historyFile(plan, host)));
  }

  @Override
  public List<Fault> awaitFaults() throws IOException, InterruptedException {
    if (outsideFaultsFile != null) {
      outsideFaults = WorkloadFile.readFaults(outsideFaultsFile, plan.workload().replicas());
    }
    List<Fault> all =
        Stream.concat(plan.workload().faults().stream(), outsideFaults.stream())
            .sorted(Comparator.comparingDouble(Fault::atS))
            .toList();
    say.clock().sleepUntil(plan.workload().withFaults(all, null).lastEventS());
    return all;
  }

  @Override
  public List<Usage> usage() {
    askHosts();
    Stream<Usage> lights =
        exchange.loadNotices(plan.lightSites()).stream()
            .flatMap(Optional::stream)
            .flatMap(notice -> notice.lights().stream());
    return Usage.byProcess(
        Stream.concat(hosts.values().stream().flatMap(notice -> notice.usage().stream()), lights));
  }

  @Override
  public List<MachineTrace.WithSteps> traces() {
    var asked =
        Stream.concat(
                plan.nodeHosts().stream().map(Host::nodesAddress),
                plan.hosts().stream().filter(Host::runsLoadCommand).map(Host::loadAddress))
            .map(exchange::traceAt)
            .toList();
    return asked.stream().flatMap(trace -> trace.join().stream()).toList();
  }

  @Override
  public List<String> crashes() {
    return hosts.values().stream()
        .flatMap(notice -> notice.crashes().stream())
        .filter(
            crash -> outsideFaults.stream().noneMatch(f -> f.target().equals(crash.node().owner())))
        .map(Crash::description)
        .toList();
  }

  @Override
  public void release() {
    // Each machine's operator stops its nodes: there is no way to command them from here.
  }
}
