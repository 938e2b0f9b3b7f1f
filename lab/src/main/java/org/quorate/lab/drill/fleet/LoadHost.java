package org.quorate.lab.drill.fleet;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.lights.LightReader;
import org.quorate.boardclient.reading.RecordSource;
import org.quorate.election.CredentialSeed;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.Narrator;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.Sample;
import org.quorate.lab.drill.cluster.UsageMeter;
import org.quorate.lab.drill.judge.Probe;
import org.quorate.lab.drill.lights.LightSite;
import org.quorate.lab.drill.load.Load;
import org.quorate.lab.drill.load.LoadGenerator;
import org.quorate.lab.drill.load.LoadSummary;
import org.quorate.lab.drill.load.Posters;
import org.quorate.lab.drill.time.Milestones;
import org.quorate.lab.drill.time.Milestones.Phase;
import org.quorate.lab.drill.time.Pauses;
import org.quorate.lab.drill.time.Tracer;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.lights.LightParts;

/** Plays one machine's share of the voters, and then shows its history to the checker. */
public final class LoadHost {
  /** Between announcing the start and the start, every machine must hear of it. */
  private static final Duration LEAD = Duration.ofSeconds(6);

  /** Booths connect this many seconds before the start, so that no connection has gone idle. */
  private static final double CONNECT_LEAD_S = 5;

  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(10);

  private final Plan plan;
  private final Host host;
  private final Path data;
  private final FileSharing exchange;
  private final @Nullable LightSite site;
  private final Milestones milestones;
  private final PrintStream out;
  private final UsageMeter lightsMeter = new UsageMeter();
  private volatile boolean warm;
  private volatile boolean finished;
  private volatile @Nullable Long startMs;
  private volatile @Nullable Load playing;

  private LoadHost(
      Host host,
      Path data,
      FileSharing exchange,
      @Nullable LightSite site,
      Milestones milestones,
      PrintStream out) {
    this.milestones = milestones;
    this.plan = exchange.plan();
    this.host = host;
    this.data = data;
    this.exchange = exchange;
    this.site = site;
    this.out = out;
  }

  /**
   * Runs until it is interrupted or killed.
   *
   * @param startAt used by the first share only, which the others follow; if null, the load starts
   *     once every node and generator is ready
   */
  public static void run(
      PlanFolder folder, String name, Path data, @Nullable Instant startAt, PrintStream out)
      throws IOException, InterruptedException {
    Host host = folder.plan().host(name);
    if (!host.runsLoadCommand()) {
      throw new IllegalArgumentException("the plan gives " + name + " no share of the load");
    }
    Path own = data.resolve("load");
    if (Files.exists(own.resolve(historyFile(folder.plan(), host)))) {
      throw new IOException("this share has been played; run `quorate drill plan` for a new run");
    }
    Milestones milestones = new Milestones();
    Pauses.note(own, LoadGenerator.name(host.loadShare()));
    int siteNumber = folder.plan().lightSites().indexOf(host) + 1;
    try (FileSharing exchange = new FileSharing(folder);
        LightSite site =
            siteNumber == 0 ? null : new LightSite("lights-" + siteNumber, Cores.ANY, own)) {
      exchange.listen(host.loadAddress());
      LoadHost real = new LoadHost(host, own, exchange, site, milestones, out);
      if (folder.plan().warmUp()) {
        LoadHost throwaway = new LoadHost(host, own, exchange.rehearsal(), site, milestones, out);
        Manifest manifest = throwaway.setUp();
        try (Background<Manifest> setUp = new Background<>("set-up", real::setUp)) {
          throwaway.rehearse(manifest);
          milestones.reach(Phase.WARM_UP);
          real.run(setUp.join(), startAt);
        }
      } else {
        real.run(real.setUp(), startAt);
      }
    }
  }

  static Path historyFile(Plan plan, Host host) {
    return Path.of(plan.run(), "history-" + host.loadShare() + ".jsonl.gz");
  }

  static Path summaryFile(Plan plan, Host host) {
    return Path.of(plan.run(), "summary-" + host.loadShare() + ".json");
  }

  /** Plays a throwaway election until its time is up, whoever still waits. */
  private void rehearse(Manifest manifest) throws IOException, InterruptedException {
    try (Background<Object> voters =
        new Background<>(
            "rehearsal",
            () -> host.loadShare() == 0 ? gatherOnly(manifest) : play(manifest, null))) {
      Long began;
      while ((began = startMs) == null) {
        if (voters.isDone()) {
          var _ = voters.join();
        }
        Thread.sleep(FileSharing.POLL);
      }
      new LoadClock(Instant.ofEpochMilli(began)).sleepUntil(plan.leftAtS());
    }
  }

  private void run(Manifest manifest, @Nullable Instant startAt)
      throws IOException, InterruptedException {
    Path run = data.resolve(plan.run());
    if (host.loadShare() == 0) {
      var _ = gatherOnly(manifest);
    }
    LoadSummary.WithHistory result = play(manifest, startAt);
    milestones.reach(Phase.VOTERS);
    Files.createDirectories(run);
    result.write(data.resolve(summaryFile(plan, host)), data.resolve(historyFile(plan, host)));
    finished = true;
    out.println("Finished; the history is in " + run + ". Stop this after `quorate drill check`.");
    Thread.sleep(Duration.ofDays(365));
  }

  private Manifest setUp() throws IOException, InterruptedException {
    SharedSetUp setUp = new SharedSetUp(plan, data, exchange);
    List<Path> shown = new ArrayList<>(setUp.files());
    shown.addAll(List.of(historyFile(plan, host), summaryFile(plan, host)));
    shown.add(lightsFolder().resolve(Directory.FILE));
    IntStream.range(0, LightParts.MOST)
        .forEach(part -> shown.add(lightsFolder().resolve(LightParts.name(part))));
    exchange.show(this::notice, data, shown);
    List<Host> sources = plan.sourcesFor(host);
    try (Background<Boolean> _ = host.nodes().isEmpty() ? setUp.help(host, out) : null) {
      for (Path file : filesNeeded()) {
        exchange.fetch(sources, data, file);
      }
      Manifest manifest = exchange.fetchManifest(sources, data);
      milestones.reach(plan.isRehearsal() ? Phase.WARM_UP_SET_UP : Phase.SET_UP);
      return manifest;
    }
  }

  /** Ready-made ballots need the roll and the authorities' keys too. */
  private List<Path> filesNeeded() {
    return plan.boardOnly() && host.loadShare() > 0
        ? exchange.electionFiles()
        : List.of(exchange.election().credentialSeedFile());
  }

  private Path lightsFolder() {
    return Path.of(plan.run(), "lights");
  }

  private LoadSummary.WithHistory play(Manifest manifest, @Nullable Instant startAt)
      throws IOException, InterruptedException {
    serveLights(manifest);
    try (Load load = plan.boardOnly() ? posters() : voters(manifest)) {
      playing = load;
      warm = true;
      if (!plan.isRehearsal()) {
        milestones.reach(Phase.READY);
      }
      Instant start =
          host.loadShare() > 1
              ? exchange.awaitStart(plan.announcersFor(host))
              : startAt != null ? startAt : onceReady(manifest);
      begin(start);
      out.println("Voting starts at " + start);
      LoadClock clock = new LoadClock(start);
      try (Background<Boolean> _ =
          site == null ? null : new Background<>("lights", () -> measure(clock))) {
        clock.sleepUntil(-CONNECT_LEAD_S);
        load.connect();
        return load.run(clock, new Narrator(clock, out::println));
      }
    }
  }

  private Load voters(Manifest manifest) throws IOException {
    Path seed = data.resolve(exchange.election().credentialSeedFile());
    RecordSource lights =
        site != null
            ? RecordSource.folder(data.resolve(lightsFolder()))
            : exchange.folderAt(plan.lightSiteFor(host), lightsFolder());
    LoadGenerator generator =
        new LoadGenerator(
            plan.workload(),
            manifest,
            CredentialSeed.read(seed, manifest.definition())::credential,
            host.loadShare(),
            plan.loadHosts().size(),
            new LightReader(manifest, lights, System::nanoTime));
    if (!plan.warmUp()) {
      generator.warmUp();
    }
    return generator;
  }

  private Load posters() throws IOException {
    LocalElection election = LocalElection.open(data.resolve(plan.election()));
    Posters posters =
        new Posters(plan.workload(), election, host.loadShare(), plan.loadHosts().size());
    posters.makeBallots();
    return posters;
  }

  /** For a host that plays no voter. It runs until it is interrupted. */
  private boolean gatherOnly(Manifest manifest) throws IOException, InterruptedException {
    serveLights(manifest);
    Instant start = exchange.awaitStart(plan.announcersFor(host));
    begin(start);
    return measure(new LoadClock(start));
  }

  private void serveLights(Manifest manifest) throws IOException {
    if (site != null) {
      site.serve(manifest, plan.workload(), data.resolve(lightsFolder()));
    }
  }

  private void begin(Instant start) throws IOException {
    if (site != null) {
      site.loadBegins(start);
    }
    startMs = start.toEpochMilli();
    if (!plan.isRehearsal()) {
      exchange.trace(
          new Tracer.Machine(
              host.machine(), false, Cores.ANY, milestones, data, this::samples, Map::of),
          start);
    }
  }

  private List<Sample> siteSamples() {
    return site == null ? List.of() : site.samples();
  }

  private List<Sample> samples() {
    List<Sample> all = new ArrayList<>(siteSamples());
    if (host.loadShare() > 0) {
      all.add(LoadGenerator.sample(host.loadShare(), ProcessHandle.current()));
    }
    return all;
  }

  /** Samples the site until interrupted. */
  private boolean measure(LoadClock clock) throws IOException, InterruptedException {
    clock.sleepUntil(0);
    lightsMeter.add(siteSamples());
    lightsMeter.loadBegins();
    var _ = lightsMeter.markWarmed(clock, plan.workload(), this::siteSamples);
    while (true) {
      Thread.sleep(FileSharing.POLL);
      lightsMeter.add(siteSamples());
    }
  }

  /** Each need be ready only once, since of a thousand some one is always slow to answer. */
  private Instant onceReady(Manifest manifest) throws InterruptedException {
    Probe probe = new Probe(manifest, exchange.network());
    Stragglers stragglers = new Stragglers(plan.hosts().size());
    Instant tellAt = Instant.now().plus(PROGRESS_EVERY);
    List<String> nodes = probe.notReady();
    List<Host> cold = plan.loadHosts();
    while (true) {
      nodes = probe.notReady(Set.copyOf(nodes)::contains);
      cold = stillCold(cold);
      List<String> late = Stream.concat(cold.stream().map(Host::name), nodes.stream()).toList();
      if (!stragglers.areAwaited(late.size(), Instant.now())) {
        if (!late.isEmpty()) {
          out.println("Starting without " + late);
        }
        return Instant.now().plus(LEAD);
      }
      if (Instant.now().isAfter(tellAt)) {
        tellAt = Instant.now().plus(PROGRESS_EVERY);
        out.printf(
            "Waiting for %d load generators and %d nodes, such as %s%n",
            cold.size(), nodes.size(), late.stream().limit(4).toList());
      }
      Thread.sleep(FileSharing.POLL);
    }
  }

  private List<Host> stillCold(List<Host> loads) {
    List<Optional<HostStatus.Load>> notices = exchange.loadNotices(loads);
    return IntStream.range(0, loads.size())
        .filter(i -> !notices.get(i).map(HostStatus.Load::warm).orElse(false))
        .mapToObj(loads::get)
        .toList();
  }

  private HostStatus notice() {
    Load generator = playing;
    return new HostStatus.Load(
        warm,
        startMs,
        generator == null ? 0 : generator.receipts(),
        generator == null ? 0 : generator.waiting(),
        finished,
        lightsMeter.usage());
  }
}
