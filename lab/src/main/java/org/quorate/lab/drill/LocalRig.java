package org.quorate.lab.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Progress;
import org.quorate.lab.drill.cluster.Cluster;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.Jvm;
import org.quorate.lab.drill.cluster.Layout;
import org.quorate.lab.drill.cluster.Sample;
import org.quorate.lab.drill.judge.Probe;
import org.quorate.lab.drill.lights.LightSite;
import org.quorate.lab.drill.load.GeneratorPool;
import org.quorate.lab.drill.report.Histogram;
import org.quorate.lab.drill.soak.EarlierRelease;
import org.quorate.lab.drill.time.Milestones;
import org.quorate.lab.drill.time.Tracer;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;

/** A fresh election with all its nodes running on this machine, and a network to ask them by. */
public final class LocalRig implements AutoCloseable {
  /** Twenty JVMs that warm up on two cores need most of this. */
  private static final Duration START_LIMIT = Duration.ofMinutes(5);

  private static final Duration POLL = Duration.ofMillis(200);
  private static final String SET_UP = "set-up";
  private static final String DATA = "data";

  private final PortBlock ports;
  private final Layout layout;
  private final Cluster cluster;
  private final Network network = HttpNetwork.client(1);
  private final Milestones milestones = new Milestones();
  private final Cores serverCores;
  private final Cores voterCores;
  private final Path logs;
  private LocalElection election;
  private Path setUp;
  private @Nullable LightSite site;

  private LocalRig(
      PortBlock ports, Layout layout, Cluster cluster, Cores.Split cores, Path logs, Path setUp) {
    this.ports = ports;
    this.layout = layout;
    this.cluster = cluster;
    this.serverCores = cores.servers();
    this.voterCores = cores.voters();
    this.logs = logs;
    this.setUp = setUp;
    this.election = LocalElection.open(setUp);
  }

  /** Makes the election in {@code work} and starts its nodes, without waiting for them. */
  public static LocalRig start(
      Workload workload, List<String> questions, Path work, Path logs, Progress progress)
      throws IOException {
    return start(workload, questions, work, logs, progress, null);
  }

  /** The same, all by an earlier release if one is given. */
  public static LocalRig start(
      Workload workload,
      List<String> questions,
      Path work,
      Path logs,
      Progress progress,
      @Nullable EarlierRelease earlier)
      throws IOException {
    Cores.Split cores = Cores.split(workload.serverCores());
    PortBlock ports = PortBlock.reserve();
    try {
      Layout layout =
          Layout.withWorkers(workload.replicas(), workload.workers(), ports::nextAddress);
      Jvm jvm = Jvm.sharedBy(layout.nodes().size(), cores.servers());
      if (earlier == null) {
        layout.createElection(workload, questions, work.resolve(SET_UP), progress);
      } else {
        earlier.createElection(layout, workload, work.resolve(SET_UP), logs);
        jvm = jvm.on(earlier.classPath());
      }
      Cluster cluster =
          Cluster.start(
              layout.nodes(),
              workload,
              work.resolve(SET_UP),
              work.resolve(DATA),
              logs,
              cores.servers(),
              jvm);
      return new LocalRig(ports, layout, cluster, cores, logs, work.resolve(SET_UP));
    } catch (IOException | RuntimeException e) {
      ports.close();
      throw e;
    }
  }

  /** Makes another election in {@code work}, and has the same JVMs serve that one instead. */
  void moveOn(Workload workload, List<String> questions, Path work, Progress progress)
      throws IOException {
    milestones.reach(Milestones.Phase.WARM_UP);
    setUp = work.resolve(SET_UP);
    election = layout.createElection(workload, questions, setUp, progress);
    milestones.reach(Milestones.Phase.SET_UP);
    cluster.moveTo(workload, setUp, work.resolve(DATA));
  }

  public LocalElection election() {
    return election;
  }

  /** The folder of {@link #election}. */
  public Path setUp() {
    return setUp;
  }

  public Manifest manifest() {
    return election.folder().manifest();
  }

  public Cluster cluster() {
    return cluster;
  }

  public Network network() {
    return network;
  }

  public Probe probe() {
    return new Probe(manifest(), network);
  }

  /** Returns once every node is ready for voters. */
  public void awaitReady() throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(START_LIMIT);
    for (List<String> late = probe().notReady(); !late.isEmpty(); late = probe().notReady()) {
      if (!cluster.crashes().isEmpty()) {
        throw new IOException(cluster.crashes().getFirst().description());
      }
      if (Instant.now().isAfter(limit)) {
        throw new IOException("the nodes at " + late + " did not become ready; see their logs");
      }
      Thread.sleep(POLL);
    }
  }

  /** Starts this many load generators, which the caller closes. */
  public GeneratorPool startGenerators(int count) throws IOException {
    return GeneratorPool.start(count, voterCores, logs);
  }

  /** Returns once the nodes, and the generators of this workload, are ready. */
  void awaitReady(GeneratorPool generators, Workload workload)
      throws IOException, InterruptedException {
    if (site == null) {
      site = new LightSite("lights", voterCores, logs);
    }
    site.serve(manifest(), workload, LightSite.folderOf(setUp));
    generators.prepare(workload, setUp);
    awaitReady();
    generators.connect();
  }

  /** Call it once after each {@link #awaitReady(GeneratorPool, Workload)}. */
  void loadBegins(Instant start) throws IOException {
    Objects.requireNonNull(site).loadBegins(start);
  }

  /** A sample of every process but the generators, which measure themselves. */
  List<Sample> samples() {
    List<Sample> all = new ArrayList<>(cluster.samples());
    all.addAll(site == null ? List.of() : site.samples());
    return all;
  }

  /** Traces this machine, or apart the cores of the servers and those of the voters. */
  List<Tracer> trace(GeneratorPool generators, Instant start) {
    milestones.reach(Milestones.Phase.READY);
    Probe probe = probe();
    Supplier<Map<String, Map<String, Histogram>>> steps = () -> probe.steps(_ -> true);
    Supplier<List<Sample>> all =
        () -> Stream.concat(samples().stream(), generators.samples().stream()).toList();
    Supplier<List<Sample>> voters =
        () ->
            Stream.concat(
                    Objects.requireNonNull(site).samples().stream(), generators.samples().stream())
                .toList();
    return (serverCores.equals(Cores.ANY)
            ? Stream.of(new Tracer.Machine("here", true, Cores.ANY, milestones, logs, all, steps))
            : Stream.of(
                new Tracer.Machine(
                    "servers", true, serverCores, milestones, logs, cluster::samples, steps),
                new Tracer.Machine("voters", true, voterCores, milestones, logs, voters, Map::of)))
        .map(machine -> new Tracer(machine, start))
        .toList();
  }

  @Override
  public void close() throws IOException {
    try (ports;
        network;
        LightSite _ = site) {
      cluster.close();
    }
  }
}
