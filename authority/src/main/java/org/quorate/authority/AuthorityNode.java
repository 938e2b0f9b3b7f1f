package org.quorate.authority;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.counting.Counter;
import org.quorate.authority.counting.CounterFiles;
import org.quorate.authority.counting.CountingBacklog;
import org.quorate.authority.counting.Dispatcher;
import org.quorate.authority.counting.LocalCounting;
import org.quorate.authority.counting.Recheck;
import org.quorate.authority.counting.Shard;
import org.quorate.authority.counting.ShardWatch;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.issuing.BoardRelay;
import org.quorate.authority.issuing.CastingServer;
import org.quorate.authority.issuing.CloseWatch;
import org.quorate.authority.issuing.MovingServers;
import org.quorate.authority.issuing.OwnPortCheck;
import org.quorate.authority.issuing.SessionTable;
import org.quorate.authority.issuing.VotingHours;
import org.quorate.authority.journal.JournalRoutes;
import org.quorate.authority.lights.LightSource;
import org.quorate.base.CpuUse;
import org.quorate.base.DataFolder;
import org.quorate.base.Fatal;
import org.quorate.base.HeapShare;
import org.quorate.base.RepeatedTask;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.health.DiskSpace;
import org.quorate.boardclient.health.HealthChecks;
import org.quorate.boardclient.health.KeyFileWatch;
import org.quorate.boardclient.health.ProbeWatch;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.ElectionRepair;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.SigningRecord;
import org.quorate.group.Group;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.ListenOptions;
import org.quorate.net.Metrics;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.PublicCertificate;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.entries.Notice;
import org.quorate.protocol.escrow.sums.CountSize;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.masking.CastingRequest;
import org.quorate.tlog.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running authority, or one {@link AuthorityPart} of it. */
public final class AuthorityNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityNode.class);

  /** How often a server expires sessions and asks the board whether it has closed. */
  private static final Duration CHORES_EVERY = Duration.ofSeconds(1);

  /**
   * While members wait in a line, a counter in their process keeps to one core. Otherwise it takes
   * one more for each this many entries that it is behind.
   */
  private static final int BACKLOG_PER_CORE = 4096;

  /** How often a counter that lacks a registrar's journal asks the others for it. */
  private static final Duration JOURNALS_EVERY = Duration.ofSeconds(5);

  /** Above this share of its cores, members' requests queue in a process. */
  private static final double CROWDED_CPU = 0.75;

  /**
   * What to run.
   *
   * @param clock decides opening, closing, and whether the sums may be opened
   * @param threads cores for curve arithmetic
   * @param patience how long a counter that has restarted or lost the board waits for silent nodes
   * @param keyFile beside which the counter notes its opening, so that a lost folder forgets less
   * @param shards the {@code host:port} of each shard that the counter may use
   */
  public record Config(
      ElectionFolder election,
      AuthorityKeyring keys,
      Path data,
      Clock clock,
      AuthorityPart part,
      int threads,
      List<String> shards,
      @Nullable PublicCertificate certificate,
      Duration patience,
      @Nullable Path keyFile) {
    public static final Duration PATIENCE = Duration.ofSeconds(30);

    public Config {
      if (threads < 1) {
        throw new IllegalArgumentException("an authority needs at least one thread");
      }
      shards = List.copyOf(shards);
    }

    /** All parts, by the system clock, on all cores. */
    public static Config of(ElectionFolder election, AuthorityKeyring keys, Path data) {
      int cores = Runtime.getRuntime().availableProcessors();
      return new Config(
          election,
          keys,
          data,
          Clock.systemUTC(),
          new AuthorityPart.All(),
          cores,
          List.of(),
          null,
          PATIENCE,
          null);
    }

    public Config withClock(Clock other) {
      return new Config(
          election, keys, data, other, part, threads, shards, certificate, patience, keyFile);
    }

    public Config withPart(AuthorityPart other) {
      return new Config(
          election, keys, data, clock, other, threads, shards, certificate, patience, keyFile);
    }

    public Config withThreads(int other) {
      return new Config(
          election, keys, data, clock, part, other, shards, certificate, patience, keyFile);
    }

    public Config withShards(List<String> other) {
      return new Config(
          election, keys, data, clock, part, threads, other, certificate, patience, keyFile);
    }

    public Config withPatience(Duration other) {
      return new Config(
          election, keys, data, clock, part, threads, shards, certificate, other, keyFile);
    }

    public Config withKeyFile(Path other) {
      return new Config(
          election, keys, data, clock, part, threads, shards, certificate, patience, other);
    }
  }

  private final Config config;
  private final Network sockets;
  private final Directory network;
  private final DataFolder data;
  private final Authority self;
  private final VotingHours hours;
  private final RelayedHead relayed;
  private final DiskSpace space;
  private final KeyFileWatch keys;
  private final long startedAt = System.nanoTime();

  /** What to close, last opened first. */
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private final List<OwnPortCheck> portChecks = new ArrayList<>();
  private volatile boolean closed;

  private AuthorityNode(Config config, Network sockets, Consumer<Throwable> onFatal)
      throws IOException {
    this.config = config;
    this.sockets = sockets;
    this.self = Authority.of(config.election(), config.keys());
    this.hours = new VotingHours(self.definition(), config.clock());
    data = DataFolder.open(config.data());
    try {
      data.claim("authority", self.manifest().idHex(), self.number());
      network =
          Directory.ofNode(
              sockets,
              self.manifest(),
              config.election().dir(),
              data,
              Notice.Author.ofAuthority(self.manifest(), self.number(), self.secrets()));
      relayed = new RelayedHead(data, self.manifest().policy(), onFatal);
    } catch (IOException | RuntimeException e) {
      data.close();
      throw e;
    }
    resources.push(data);
    resources.push(relayed);
    long leaves = (long) Hash.SIZE * self.definition().members();
    CountSize size = CountSize.of(self.parameters());
    long checkpoints = 2 * (size.sums() + size.openings());
    boolean counts =
        config.part() instanceof AuthorityPart.All
            || config.part() instanceof AuthorityPart.Counter;
    space = new DiskSpace(data.path(), () -> counts ? leaves + checkpoints : 0, onFatal);
    resources.push(space);
    keys = new KeyFileWatch(config.keyFile(), onFatal);
    resources.push(keys);
  }

  /**
   * Returns once the node is listening. The network must present this authority's TLS key, and is
   * the caller's to close afterwards.
   */
  public static AuthorityNode start(Config config, Network network) throws IOException {
    return start(config, network, Fatal::stop);
  }

  /** The same, where {@code onFatal} must see to it that nothing more leaves the node. */
  public static AuthorityNode start(Config config, Network network, Consumer<Throwable> onFatal)
      throws IOException {
    if (config.keys().secrets().isErased()) {
      throw new IllegalArgumentException(
          "these keys were erased after the result, so they can no longer run an authority."
              + " Use quorate audit to check the result.");
    }
    AuthorityNode node = new AuthorityNode(config, network, onFatal);
    try {
      node.open(onFatal);
      return node;
    } catch (IOException | RuntimeException e) {
      node.close();
      throw e;
    }
  }

  /**
   * For a node on real sockets: its servers also try their public ports, on connections of their
   * own.
   */
  public synchronized AuthorityNode checkingOwnPorts() {
    portChecks.forEach(
        check ->
            own(
                new RepeatedTask(
                    "own-port",
                    OwnPortCheck.EVERY,
                    check::run,
                    failure -> LOG.warn("it no longer checks its own port", failure))));
    return this;
  }

  /** Stops listening, erases all sessions, checkpoints the sums and frees the data folder. */
  @Override
  public synchronized void close() {
    closed = true;
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LOG.warn("while shutting down: {}", e.toString());
      }
    }
  }

  private <T extends AutoCloseable> T own(T resource) {
    resources.push(resource);
    return resource;
  }

  private void open(Consumer<Throwable> onFatal) throws IOException {
    Set<String> addresses = addresses();
    if (!config.shards().isEmpty() && !addresses.contains(self.listing().counter())) {
      throw new IllegalArgumentException("only the process that runs the counter takes shards");
    }
    CounterFiles counterFiles = new CounterFiles(self, data, besideKeys(), onFatal);
    own(RepeatedTask.scrubWhole("scrub-data", data::scrub, onFatal));
    ElectionRepair files = own(new ElectionRepair(config.election(), network, onFatal));
    SavedHours saved = new SavedHours(data, hours, new BoardQuery(self.manifest(), network));
    resources.push(saved::save);
    own(new RepeatedTask("save-hours", CHORES_EVERY, saved::save, onFatal));
    Group.warmUpInBackground();
    if (config.part() instanceof AuthorityPart.Shard(String address)) {
      serveShard(address);
    } else {
      ProbeWatch board = own(new ProbeWatch(self.manifest(), network));
      // The counter comes first, so that no server helps a voter before it knows of a halt.
      String counter = self.listing().counter();
      Supplier<Health> counting =
          addresses.contains(counter)
              ? serve(counter, null, counterFiles, board, files)
              : own(new CounterWatch(self, network, data, onFatal));
      for (String address : addresses) {
        if (!address.equals(counter)) {
          serve(address, counting, counterFiles, board, files);
        }
      }
    }
    if (!self.definition().makesBallots()) {
      LOG.warn(self.definition().whyNoBallots());
    }
    LOG.info(
        "authority {} is serving at {} ({})",
        self.number(),
        addresses.stream().map(first -> network.place(first, self.keys().tls())).toList(),
        Group.backend());
  }

  /** Null unless the keys are in a file that can be found by name, as a pipe cannot. */
  private @Nullable Path besideKeys() {
    Path keyFile = config.keyFile();
    try {
      return keyFile != null && Files.isRegularFile(keyFile) ? SigningRecord.folder(keyFile) : null;
    } catch (IOException e) {
      LOG.warn("it keeps nothing beside its key file, which it cannot find: {}", e.toString());
      return null;
    }
  }

  /** With those that notices have added, each of which runs on its own. */
  private List<String> servers() {
    return network.book().servers(self.number()).stream().map(Endpoint::address).toList();
  }

  private Set<String> addresses() {
    return switch (config.part()) {
      case AuthorityPart.All() -> {
        Set<String> all = new LinkedHashSet<>(self.listing().servers());
        all.add(self.listing().counter());
        yield all;
      }
      case AuthorityPart.Server(int index) -> {
        var servers = network.book().numberedServers(self.number());
        String address = servers.get(index + 1);
        if (address == null) {
          throw new IllegalArgumentException(
              "this authority has servers "
                  + servers.keySet()
                  + ". Add one with quorate notice add-server.");
        }
        yield Set.of(address);
      }
      case AuthorityPart.Counter() -> Set.of(self.listing().counter());
      case AuthorityPart.Shard(String address) -> Set.of(address);
    };
  }

  /**
   * Runs what the definition puts at one address: a server, the counter, or both. Returns the
   * counter's health.
   *
   * @param elsewhere that health, unless the counter is at this address
   */
  private Supplier<Health> serve(
      String address,
      @Nullable Supplier<Health> elsewhere,
      CounterFiles counterFiles,
      ProbeWatch board,
      ElectionRepair files) {
    Routes routes = new Routes();
    Metrics metrics = new Metrics();
    CastingServer casting =
        servers().contains(address) ? startCasting(address, board, routes, metrics) : null;
    LightSource light = casting == null ? null : showLight(address, casting, routes);
    Supplier<Health> outside =
        HealthChecks.of(
            () -> network.place(address, self.keys().tls()), config.certificate(), board, metrics);
    Supplier<Health> shards = elsewhere == null ? watchShards() : () -> Health.READY;
    JournalRoutes journals = elsewhere == null ? own(new JournalRoutes(self, counterFiles)) : null;
    Supplier<Health> around =
        () ->
            outside
                .get()
                .and(files.health())
                .and(space.health())
                .and(keys.health())
                .and(shards.get())
                .and(journals == null ? Health.READY : journals.health());
    Supplier<Health> counting;
    if (journals != null) {
      Counter counter = own(newCounter(counterFiles, metrics, casting));

      counter.addTo(routes, metrics, around);
      new RestoredRounds(self.manifest(), data).addTo(routes);
      journals.addTo(routes);
      own(
          new RepeatedTask(
              "catch-up-journals",
              Duration.ZERO,
              () -> {
                journals.catchUp(network);
                Thread.sleep(JOURNALS_EVERY);
              },
              failure -> LOG.warn("it no longer fetches the register's journal", failure)));
      hours.counterFound(counter.countedDeadline().deadline());
      counter.start();
      counting = () -> counter.status().health();
    } else {
      routes.post(Shard.PATH, newShard().refusingOthers());
      counting = Objects.requireNonNull(elsewhere);
    }
    HaltGate gate = new HaltGate(counting);
    Supplier<Health> health =
        () ->
            (casting == null || (elsewhere == null && isDamaged(counting))
                    ? counting.get()
                    : gate.health())
                .and(around.get())
                .and(casting == null ? Health.READY : casting.health())
                .and(light == null ? Health.READY : light.health())
                .noting(casting == null ? "" : casting.describeLine());
    Parameters parameters = self.parameters();
    int longest = Math.max(CastingRequest.maxBytes(parameters), parameters.maxBallotBytes());
    ListenOptions options =
        new ListenOptions(address, self.keys().tls(), longest, null, config.certificate())
            .withKnownPeers(nodeKeys())
            .takingBodiesAt(JournalRequest.PATH, elsewhere == null ? JournalRequest.MAX_BYTES : 0);
    own(
        network.listen(
            casting == null ? options : casting.guard(options),
            gate.around(
                relayed.around(routes.observed(metrics, self.manifest().idHex(), health)))));
    return counting;
  }

  /** A crowd of members must not keep a starting board from the saved head. */
  private Set<Pin> nodeKeys() {
    Set<Pin> keys = new HashSet<>(CastingServer.peerKeys(self.definition()));
    self.definition().replicas().forEach(replica -> keys.add(Pin.of(replica.pin())));
    return keys;
  }

  private static boolean isDamaged(Supplier<Health> counting) {
    return counting.get().state() == Health.State.DAMAGED;
  }

  private CastingServer startCasting(
      String address, ProbeWatch board, Routes routes, Metrics metrics) {
    int sealer = (self.number() - 1) * servers().size() + servers().indexOf(address);
    BallotPoster poster = new BallotPoster(self.manifest(), network, sealer);
    relayed.follow(poster::highestHead);
    long heap = HeapShare.bytes();
    int sessions = SessionTable.capacity(self.parameters(), heap);
    CastingServer casting =
        own(
            new CastingServer(
                self,
                address,
                hours,
                network.over(
                    new MovingServers(sockets, self.parameters().authorities(), network::book)),
                new BoardRelay(poster::post, poster::lookUp, board::reachesReplica),
                new CastingServer.Capacity(config.threads(), sessions, heap),
                () -> System.nanoTime() - startedAt,
                metrics));
    casting.addTo(routes);
    portChecks.add(
        casting.ownPortCheck(
            () ->
                new Endpoint(network.place(address, self.keys().tls()), self.keys().tls().pin())));
    repeat(Duration.ofMillis(CastingLimits.TICK), casting::tick);
    repeat(CHORES_EVERY, casting::doChores);
    CloseWatch watch = new CloseWatch(self, network, hours);
    watch.addTo(routes);
    repeat(CHORES_EVERY, watch::poll);
    if (!addresses().contains(self.listing().counter())) {
      repeat(CHORES_EVERY, watch::askCounter);
      relayed.follow(watch.followHead());
    }
    return casting;
  }

  private LightSource showLight(String address, CastingServer casting, Routes routes) {
    PublicCertificate certificate = config.certificate();
    var server =
        new LightSource.Server(
            address,
            casting::load,
            () ->
                certificate != null
                    && certificate.coversCastName(network.place(address, self.keys().tls())),
            casting::callsAfter);
    LongSupplier uptime = () -> (System.nanoTime() - startedAt) / 1_000_000;
    LightSource light = new LightSource(self, server, network, config.clock(), uptime);
    light.addTo(routes);
    repeat(LightSource.TICK, light::tick);
    return light;
  }

  private void repeat(Duration every, Runnable task) {
    if (!closed) {
      try {
        task.run();
      } finally {
        network.after(every, () -> repeat(every, task));
      }
    }
  }

  /** How many ranges the counter may work on at once, given the voters who share its process. */
  private int allowance(@Nullable CastingServer casting, long backlog) {
    if (casting == null || hours.phase() != VotingHours.Phase.OPEN) {
      return Integer.MAX_VALUE;
    }
    return casting.hasLine() ? 1 : (int) (1 + backlog / BACKLOG_PER_CORE);
  }

  private CountingBacklog.Demand demand(@Nullable CastingServer casting, CpuUse cpu) {
    if (casting == null || hours.phase() != VotingHours.Phase.OPEN) {
      return CountingBacklog.Demand.NONE;
    }
    return cpu.share() > CROWDED_CPU || casting.hasLine()
        ? CountingBacklog.Demand.ALL
        : CountingBacklog.Demand.SOME;
  }

  private Counter newCounter(
      CounterFiles counterFiles, Metrics metrics, @Nullable CastingServer casting) {
    HeadTracker heads = newTracker();
    LocalCounting local = newCounting();
    metrics.gauge(
        "quorate.tally.vouched", "Ballots that its own replica vouched for", local::skipped);
    if (casting == null) {
      // A counter that is behind has not reached the close entry, and needs the servers most.
      repeat(CHORES_EVERY, new CloseWatch(self, network, hours)::poll);
    }
    CpuUse cpu = new CpuUse();
    return new Counter(
        self,
        config.clock(),
        network,
        heads,
        new Dispatcher(
            self,
            network,
            local,
            shards(),
            this::idleServers,
            backlog -> allowance(casting, backlog)),
        new CountingBacklog(
            CountingBacklog.limit(self.parameters(), config.threads()),
            () -> demand(casting, cpu),
            System::nanoTime),
        new Recheck(self, local, counterFiles, config.clock()),
        counterFiles,
        config.patience());
  }

  private List<Endpoint> shards() {
    return config.shards().stream().map(at -> new Endpoint(at, self.keys().tls().pin())).toList();
  }

  private Supplier<Health> watchShards() {
    List<ShardWatch> watches = new ArrayList<>();
    for (Endpoint shard : shards()) {
      var watch = new ShardWatch(network, self.manifest().idHex(), shard, watches.size() + 1);
      watches.add(watch);
      repeat(CHORES_EVERY, watch::poll);
    }
    return () -> watches.stream().map(ShardWatch::health).reduce(Health.READY, Health::and);
  }

  /** Once voting has ended, the servers in other processes count what the counter has left. */
  private List<Endpoint> idleServers() {
    if (!hours.hasEnded()) {
      return List.of();
    }
    Set<String> here = addresses();
    return network.book().servers(self.number()).stream()
        .filter(server -> !here.contains(server.address()))
        .toList();
  }

  private LocalCounting newCounting() {
    boolean hasNoServer = Collections.disjoint(addresses(), servers());
    return own(new LocalCounting(self, config.threads(), network, hasNoServer));
  }

  private Shard newShard() {
    return new Shard(self, newTracker(), newCounting());
  }

  private void serveShard(String address) {
    ListenOptions options =
        ListenOptions.peers(
            address, self.keys().tls(), Shard.MAX_REQUEST_BYTES, Set.of(self.keys().tls().pin()));
    Routes routes =
        new Routes()
            .post(Shard.PATH, newShard())
            .observed(new Metrics(), self.manifest().idHex(), () -> Health.READY);
    own(network.listen(options, routes));
  }

  private HeadTracker newTracker() {
    return new HeadTracker(
        own(PublicRecord.replicas(self.definition(), network, self.number())),
        self.manifest(),
        evidence -> LOG.warn("replicas {} signed conflicting heads", evidence.doubleSigners()));
  }
}
