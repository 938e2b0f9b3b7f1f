package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.lights.LightReader;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.group.Group;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.cluster.Sample;
import org.quorate.lab.drill.cluster.UsageMeter;
import org.quorate.lab.drill.distance.Distance;
import org.quorate.lab.drill.history.AttemptRecord;
import org.quorate.lab.drill.lean.LeanNetwork;
import org.quorate.lab.drill.lean.OpenDevice;
import org.quorate.lab.drill.report.Counters;
import org.quorate.lab.drill.report.Usage;
import org.quorate.lab.drill.workload.Arrival;
import org.quorate.lab.drill.workload.Arrival.Behaviour;
import org.quorate.lab.drill.workload.Schedule;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.Credential;
import org.quorate.voter.casting.SiteLights;
import org.quorate.voter.casting.VotingClient;

/** Plays a share of a workload open-loop: each voter starts on time, however many are waiting. */
public final class LoadGenerator implements Load {
  private static final int PROGRESS_EVERY_MS = 5000;
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /**
   * This many voters a second take a sixth of a core, so a loop has room for several times that.
   */
  private static final double PER_S_FOR_A_LOOP = 100;

  /** Waking costs a virtual machine more than most of a voter's steps do. */
  private static final Duration TURN = Duration.ofMillis(8);

  private static final double PER_S_FOR_A_REAL_LOOP = 20;

  /** No voter comes while this part of the files is open. Those who have come need the rest. */
  private static final double CROWDED_FILES = 0.6;

  /** Of the heap. A waiting voter took 37 KB, and the collector needs room too. */
  private static final int BYTES_FOR_A_VOTER = 100_000;

  /** The part of the process's files that voters may fill. */
  private static final double VOTERS_FILES = 0.9;

  private final Workload workload;
  private final Manifest manifest;
  private final IntFunction<Credential> credentials;
  private final int share;
  private final int shares;
  private final @Nullable LightReader lights;
  private final List<Arrival> arrivals;
  private final HttpNetwork network;
  private final LeanNetwork lean;
  private final VotingClient client;
  private final OpenDevice standIn;
  private final List<Network> booths;

  /** One network on each loop, real and lean. */
  private final List<Network> loops = new ArrayList<>();

  private final long filesEach = GeneratorPool.filesEach();
  private final UsageMeter meter = new UsageMeter();

  /** The voters who are ready, and have not come yet. */
  private final AtomicLong coming = new AtomicLong();

  private Duration roundTrip = Duration.ZERO;
  private volatile @Nullable HistoryRecorder recording;

  /** Prepares to play one of several equal shares, counted from 1. A site may have no lights. */
  public LoadGenerator(
      Workload workload,
      Manifest manifest,
      IntFunction<Credential> credentials,
      int share,
      int shares,
      @Nullable LightReader lights) {
    this.lights = lights;
    this.workload = workload;
    this.manifest = manifest;
    this.credentials = credentials;
    this.share = share;
    this.shares = shares;
    int cores = Runtime.getRuntime().availableProcessors();
    arrivals = Schedule.draw(workload, share, shares);
    int realLoops =
        atHome()
            ? Math.clamp(
                (long) Math.ceil(peakPerS() * workload.realPart() / PER_S_FOR_A_REAL_LOOP),
                1,
                Math.min(cores, 16))
            : Math.clamp(cores / 2, Math.min(2, cores), 16);
    network = HttpNetwork.client(realLoops);
    client = new VotingClient(manifest, network, Math.max(Math.min(cores, 8), cores / 2));
    standIn = new OpenDevice(manifest);
    int leanLoops = Math.clamp((long) Math.ceil(peakPerS() / PER_S_FOR_A_LOOP), 1, cores);
    lean = new LeanNetwork(leanLoops, TURN, leanSockets());
    // Each network deals its loops out in turn.
    IntStream.range(0, realLoops).forEach(_ -> loops.add(network.withOwnConnections()));
    IntStream.range(0, leanLoops).forEach(_ -> loops.add(lean.withOwnConnections(Duration.ZERO)));
    booths =
        IntStream.range(0, atHome() ? 0 : Schedule.booths(workload))
            .<Network>mapToObj(
                booth ->
                    network.withOwnConnections(
                        Distance.fromHome(Schedule.roundTrip(workload, booth))))
            .toList();
  }

  /** Another generator plays those who come in so many seconds. */
  void leaveOutFirst(double seconds) {
    arrivals.removeIf(arrival -> arrival.atMicros() < seconds * 1e6);
  }

  /** Gets the code compiled. Nothing that it computes is of use to any voter. */
  public void warmUp() {
    Group.warmUp();
    WarmUp.run(manifest.parameters());
  }

  /**
   * Opens the booths' connections, as booths would have before the voters come, or times the link.
   */
  @Override
  public void connect() {
    if (atHome()) {
      roundTrip = measureRoundTrip();
    }
    Definition definition = manifest.definition();
    List<Endpoint> endpoints = new ArrayList<>();
    for (int j = 1; j <= Workload.AUTHORITIES; j++) {
      endpoints.addAll(new AddressBook(definition).servers(j));
    }
    for (int r = 1; r <= workload.replicas(); r++) {
      endpoints.addAll(new AddressBook(definition).publicPorts(r));
    }
    endpoints.forEach(to -> lean.lookUp(to.address()));
    for (Network booth : booths) {
      CompletableFuture.allOf(
              endpoints.stream()
                  .map(to -> askHealth(booth, to))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
    }
  }

  /** Plays the share and returns when every voter has finished, or has been given up as lost. */
  @Override
  public LoadSummary.WithHistory run(LoadClock clock, Consumer<String> say)
      throws InterruptedException {
    clock.sleepUntil(-1);
    Shortages shortages = new Shortages(name(share));
    Lateness lateness = new Lateness();
    Pace pace =
        new Pace(
            clock, lateness, Math.max(0, clock.millis() * 1000L), peakPerS() * workload.realPart());
    try (Background<Boolean> _ = new Background<>("shortages", shortages::watch);
        Background<Boolean> _ =
            new Background<>("pace", () -> pace.keep(loops, client::arithmeticLag));
        Background<Boolean> _ =
            new Background<>("warmed", () -> meter.markWarmed(clock, workload, this::sample))) {
      return play(clock, say, shortages, pace, lateness);
    }
  }

  private LoadSummary.WithHistory play(
      LoadClock clock, Consumer<String> say, Shortages shortages, Pace pace, Lateness lateness)
      throws InterruptedException {
    long scheduled =
        arrivals.stream()
            .mapToLong(
                a -> a.behaviour() == Behaviour.RACE || a.behaviour() == Behaviour.AMEND ? 2 : 1)
            .sum();
    HistoryRecorder recorder = new HistoryRecorder(manifest.policy(), clock, scheduled);
    recording = recorder;
    var registrar = new AmendingRegistrar(new BoardQuery(manifest, network), credentials);
    Visitors visitors =
        new Visitors(workload, manifest, credentials, registrar, arrivals, recorder, clock, pace);
    StepTimes steps = new StepTimes(clock::millis);
    CachingHost host = new CachingHost(lights == null ? SiteLights.NONE : SiteLights.of(lights));
    VotingClient open = client.computingBy(standIn);
    List<Device.Booth> realBooths = boothsOf(client, steps, host, true);
    List<Device.Booth> openBooths = boothsOf(open, steps, host, false);
    Homes homes =
        new Homes(
            new Homes.Real(network, client, peakPerS() * workload.realPart()),
            new Homes.Lean(lean, open),
            workload,
            clock,
            steps,
            host,
            roundTrip,
            new Places(share, shares, new AddressBook(manifest.definition()).servers(1).size()));
    Ticker ticker = new Ticker(clock, recorder, say);
    Function<Arrival, Device> devices =
        arrival ->
            atHome()
                ? homes.of(arrival.member())
                : (Schedule.isReal(workload, arrival.member()) ? realBooths : openBooths)
                    .get(arrival.booth());
    long lastCastMs = arrivals.stream().mapToLong(Arrival::castMicros).max().orElse(0) / 1000;
    Patience patience = Patience.of(workload, lastCastMs);
    clock.sleepUntil(-ArrivalQueue.SLICE_MICROS / 1e6);
    meter.add(sample());
    meter.loadBegins();
    ArrivalQueue queue = new ArrivalQueue(arrivals);
    long sentMs = 0;
    while (queue.left() > 0 || coming.get() > 0 || recorder.waiting() > 0) {
      if (clock.millis() >= sentMs + Patience.MINUTE_MS
          && patience.hasRunOut(clock.millis(), recorder.lastEndedMs(), recorder::earliestCastMs)) {
        long left = recorder.waiting() + queue.left();
        say.accept("giving up on " + left + " attempts with no answer");
        break;
      }
      List<Arrival> slice =
          queue.take(
              Math.min(clock.millis() * 1000L, pace.reachMicros()), room(recorder, shortages));
      send(slice, devices, visitors, pace);
      sentMs = slice.isEmpty() ? sentMs : clock.millis();
      ticker.tick();
      Thread.sleep(POLL);
    }
    List<AttemptRecord> history = recorder.finish();
    meter.add(sample());
    Map<String, Long> counters = new HashMap<>(client.counters());
    counters.putAll(homes.finish());
    counters.put("lights_reads", host.reads());
    counters.put(Counters.MAX_SOCKETS, lean.mostOpen());
    counters.put("reloads", visitors.reloads());
    counters.put("connections_short_of_files_or_ports", network.shortages() + lean.shortages());
    return new LoadSummary.WithHistory(
        new LoadSummary(
            scheduled + visitors.newCodes(),
            recorder.heads(),
            recorder.receipts(),
            counters,
            steps.bySecond(),
            meter.usage().getFirst(),
            lateness.bySecond(),
            shortages.found()),
        history);
  }

  /** How many more voters may come in this turn. */
  private long room(HistoryRecorder recorder, Shortages shortages) {
    long byHeap =
        Runtime.getRuntime().maxMemory() / BYTES_FOR_A_VOTER - recorder.waiting() - coming.get();
    // Files are counted less often, so each turn has a part of those that were spare then.
    double spare = (CROWDED_FILES - shortages.filesOpen()) * filesEach;
    return atHome() ? Math.min(byHeap, (long) spare / Shortages.EVERY.dividedBy(POLL)) : byHeap;
  }

  /** Each starts on her own loop when she is due. */
  private void send(
      List<Arrival> slice, Function<Arrival, Device> devices, Visitors visitors, Pace pace) {
    standIn.expect(
        slice.stream()
            .map(Arrival::member)
            .filter(member -> !Schedule.isReal(workload, member))
            .map(credentials::apply)
            .toList());
    for (Arrival arrival : slice) {
      Device device = devices.apply(arrival);
      coming.incrementAndGet();
      pace.runAt(
          arrival.atMicros(),
          device.network(),
          () -> {
            try {
              Futures.then(
                  visitors.visit(arrival, device),
                  (_, _) -> {
                    standIn.forget(arrival.member());
                    device.leave();
                  });
            } finally {
              coming.decrementAndGet();
            }
          });
    }
  }

  private List<Device.Booth> boothsOf(
      VotingClient voters, StepTimes steps, CachingHost host, boolean isReal) {
    return booths.stream()
        .map(
            own ->
                new Device.Booth(
                    voters
                        .over(steps.timing(own))
                        .readingLights(host.from(own, Duration.ZERO, isReal)),
                    own))
        .toList();
  }

  private double peakPerS() {
    return workload.peakPerS() / shares;
  }

  private int leanSockets() {
    return (int) Math.min(Integer.MAX_VALUE, VOTERS_FILES * (1 - workload.realPart()) * filesEach);
  }

  /** The median time of a request to the authorities, which a page learns while it loads. */
  private Duration measureRoundTrip() {
    List<Duration> times = new ArrayList<>();
    try (Network own = network.withOwnConnections()) {
      for (int j = 1; j <= Workload.AUTHORITIES; j++) {
        List<Endpoint> servers = new AddressBook(manifest.definition()).servers(j);
        Endpoint server = servers.get((share - 1) * servers.size() / shares);
        askHealth(own, server).join();
        long began = System.nanoTime();
        askHealth(own, server).join();
        times.add(Duration.ofNanos(System.nanoTime() - began));
      }
    }
    Collections.sort(times);
    return times.get(times.size() / 2);
  }

  private static CompletableFuture<Boolean> askHealth(Network over, Endpoint node) {
    return over.send(node, Request.get("/health"), CONNECT_TIMEOUT).handle((_, _) -> true);
  }

  /** How many receipts its voters hold so far. */
  @Override
  public long receipts() {
    HistoryRecorder recorder = recording;
    return recorder == null ? 0 : recorder.receiptCount();
  }

  /** How many of its voters have arrived and have no answer yet. */
  @Override
  public long waiting() {
    HistoryRecorder recorder = recording;
    return recorder == null ? 0 : recorder.waiting();
  }

  private boolean atHome() {
    return workload.voters() == Workload.Voters.HOME;
  }

  private List<Sample> sample() {
    return List.of(sample(share, ProcessHandle.current()));
  }

  public static Sample sample(int share, ProcessHandle generator) {
    return Sample.of(Usage.VOTERS, name(share), generator);
  }

  public static String name(int share) {
    return "load-" + share;
  }

  @Override
  public void close() {
    HistoryRecorder recorder = recording;
    if (recorder != null) {
      var _ = recorder.finish(); // Or each voter who is cancelled below would log a failure.
    }
    client.close();
    network.close();
    lean.close();
  }

  private static final class Ticker {
    private final LoadClock clock;
    private final HistoryRecorder recorder;
    private final Consumer<String> say;
    private int nextMs = PROGRESS_EVERY_MS;

    Ticker(LoadClock clock, HistoryRecorder recorder, Consumer<String> say) {
      this.clock = clock;
      this.recorder = recorder;
      this.say = say;
    }

    void tick() {
      if (clock.millis() >= nextMs) {
        nextMs = (clock.millis() / PROGRESS_EVERY_MS + 1) * PROGRESS_EVERY_MS;
        say.accept(recorder.receiptCount() + " receipts, " + recorder.waiting() + " waiting");
      }
    }
  }
}
