package org.quorate.lab.drill.fleet;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
import org.quorate.lab.drill.cluster.NodeSpec;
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

  private static final int HISTORIES_AT_ONCE = 16;
  private static final Duration HISTORY_PATIENCE = Duration.ofMinutes(1);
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

  /** The generators that are still at work, and when each was last heard. */
  private final Map<Host, Integer> playing = new LinkedHashMap<>();

  /** Those that fell silent, and took their histories with them. */
  private final Set<Host> lost = ConcurrentHashMap.newKeySet();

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
    plan.loadHosts().forEach(host -> playing.put(host, Math.max(0, say.clock().millis())));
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
      Manifest manifest = exchange.fetchManifest(plan.nodeHosts().subList(0, 1), scratch);
      var officer =
          OfficerKeyring.read(
              exchange.fetchFromSetUp(scratch, exchange.election().officerKeyFile()));
      progress.println("Waiting for " + plan.loadHosts().getFirst().name() + " to start the load");
      Instant start = exchange.awaitStart(plan.loadHosts().subList(0, 1));
      progress.println("Voting starts at " + start);
      LoadClock clock = new LoadClock(start);
      Narrator say = new Narrator(clock, progress::println);
      FleetCheck stage = new FleetCheck(plan, exchange, scratch, outsideFaults, say);
      try (Background<Boolean> _ = new Background<>("hosts", stage::followHosts)) {
        Report report =
            new Judge(plan.workload(), manifest, officer.signing(), exchange.network(), clock, say)
                .run(stage, out, plan.warmUp() ? List.of(DressRehearsal.NOTE) : List.of());
        Folders.delete(scratch);
        return report;
      }
    }
  }

  @Override
  public boolean playsVoters() {
    return !plan.boardOnly();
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
    Map<Host, HostStatus.Load> latest = new HashMap<>();
    int tellAtMs = PROGRESS_EVERY_MS;
    while (!playing.isEmpty()) {
      List<Host> asked = List.copyOf(playing.keySet());
      List<Optional<HostStatus.Load>> notices = exchange.loadNotices(asked);
      int now = say.clock().millis();
      for (int i = 0; i < asked.size(); i++) {
        Host host = asked.get(i);
        notices.get(i).ifPresent(notice -> latest.put(host, notice));
        follow(host, notices.get(i), now);
      }
      if (now >= tellAtMs) {
        tellAtMs = now + PROGRESS_EVERY_MS;
        long receipts = latest.values().stream().mapToLong(n -> n.receipts()).sum();
        long waiting = latest.values().stream().mapToLong(n -> n.waiting()).sum();
        say.accept(receipts + " receipts, " + waiting + " waiting");
      }
      Thread.sleep(FileSharing.POLL);
    }
  }

  private void follow(Host generator, Optional<HostStatus.Load> notice, int nowMs) {
    if (notice.filter(HostStatus.Load::finished).isPresent()) {
      playing.remove(generator);
    } else if (notice.isPresent()) {
      playing.put(generator, nowMs);
    } else if (nowMs > playing.getOrDefault(generator, nowMs) + SILENCE_LIMIT_MS) {
      playing.remove(generator);
      lose(generator);
    }
  }

  private void lose(Host generator) {
    lost.add(generator);
    say.accept(silence(generator));
  }

  private static String silence(Host generator) {
    return "the load generator on %s does not answer, so its history is missing"
        .formatted(generator.name());
  }

  @Override
  public List<LoadSummary.WithHistory> histories() throws IOException, InterruptedException {
    try (ExecutorService pool = Executors.newFixedThreadPool(HISTORIES_AT_ONCE)) {
      List<LoadSummary.WithHistory> histories = new ArrayList<>();
      for (var fetched :
          plan.loadHosts().stream()
              .filter(host -> !lost.contains(host))
              .map(host -> pool.submit(() -> history(host)))
              .toList()) {
        Futures.await(fetched).ifPresent(histories::add);
      }
      return histories;
    }
  }

  private Optional<LoadSummary.WithHistory> history(Host host)
      throws IOException, InterruptedException {
    List<String> from = List.of(host.loadAddress());
    Instant limit = Instant.now().plus(HISTORY_PATIENCE);
    Path summary;
    Path history;
    try {
      summary = exchange.fetch(from, scratch, LoadHost.summaryFile(plan, host), limit);
      history = exchange.fetch(from, scratch, LoadHost.historyFile(plan, host), limit);
    } catch (IOException silent) {
      lose(host);
      return Optional.empty();
    }
    return Optional.of(LoadSummary.WithHistory.read(summary, history));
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
    Stream<String> nodes =
        hosts.values().stream()
            .flatMap(notice -> notice.crashes().stream())
            .filter(
                crash ->
                    outsideFaults.stream().noneMatch(f -> f.target().equals(crash.node().owner())))
            .map(Crash::description);
    return Stream.concat(nodes, lost.stream().map(FleetCheck::silence)).toList();
  }

  @Override
  public void keepLogs(Path folder) throws IOException {
    Map<NodeSpec, CompletableFuture<Optional<byte[]>>> asked = new HashMap<>();
    for (Host host : plan.nodeHosts()) {
      host.nodes().forEach(node -> asked.put(node, exchange.logAt(host.nodesAddress(), node)));
    }
    Files.createDirectories(folder);
    for (var each : asked.entrySet()) {
      Optional<byte[]> log = each.getValue().join();
      if (log.isPresent()) {
        Files.write(folder.resolve(each.getKey().name() + ".log"), log.get());
      }
    }
  }

  @Override
  public void release() {
    // Each machine's operator stops its nodes: there is no way to command them from here.
  }
}
