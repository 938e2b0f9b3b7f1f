package org.quorate.lab.drill.fleet;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.Background;
import org.quorate.lab.drill.LoadClock;
import org.quorate.lab.drill.Narrator;
import org.quorate.lab.drill.cluster.Cluster;
import org.quorate.lab.drill.cluster.Cores;
import org.quorate.lab.drill.cluster.FaultPlayer;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.cluster.UsageMeter;
import org.quorate.lab.drill.judge.Probe;
import org.quorate.lab.drill.time.Milestones;
import org.quorate.lab.drill.time.Milestones.Phase;
import org.quorate.lab.drill.time.Tracer;
import org.quorate.lab.drill.workload.Fault;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.protocol.definition.Manifest;

/** Runs one machine's nodes, and plays on them the faults that the plan gives them. */
public final class NodeHost {
  private static final double YEAR_S = 365 * 86_400;
  private static final String NODES_DATA = "data";

  private final Plan plan;
  private final Host host;
  private final Path data;
  private final FileSharing exchange;
  private final PrintStream out;
  private final UsageMeter meter = new UsageMeter();
  private volatile @Nullable Cluster running;

  private NodeHost(Plan plan, Host host, Path data, FileSharing exchange, PrintStream out) {
    this.plan = plan;
    this.host = host;
    this.data = data;
    this.exchange = exchange;
    this.out = out;
  }

  /** Runs until it is interrupted or killed. Started again, it carries on with the same data. */
  public static void run(PlanFolder folder, String name, Path data, PrintStream out)
      throws IOException, InterruptedException {
    Host host = folder.plan().host(name);
    if (host.nodes().isEmpty()) {
      throw new IllegalArgumentException("the plan gives " + name + " no node to run");
    }
    Path run = data.resolve(folder.plan().run());
    try (NodeJvms jvms = new NodeJvms(host.nodes(), run.resolve("logs"))) {
      if (folder.plan().warmUp() && !Files.exists(run.resolve(NODES_DATA))) {
        PlanFolder rehearsal = folder.rehearsal();
        try (FileSharing exchange = new FileSharing(rehearsal)) {
          new NodeHost(rehearsal.plan(), host, data, exchange, out)
              .run(jvms, rehearsal.plan().leftAtS());
          jvms.milestones.reach(Phase.WARM_UP);
        }
      }
      try (FileSharing exchange = new FileSharing(folder)) {
        new NodeHost(folder.plan(), host, data, exchange, out).run(jvms, YEAR_S);
      }
    }
  }

  /** The nodes' JVMs, which the first election starts and the next takes over. */
  private static final class NodeJvms implements AutoCloseable {
    private final List<NodeSpec> nodes;
    private final Path logs;
    private final Milestones milestones = new Milestones();
    private @Nullable Cluster cluster;

    NodeJvms(List<NodeSpec> nodes, Path logs) {
      this.nodes = nodes;
      this.logs = logs;
    }

    Cluster serve(Workload workload, Path election, Path data) throws IOException {
      if (cluster == null) {
        cluster = Cluster.start(nodes, workload, election, data, logs, Cores.ANY);
      } else {
        cluster.moveTo(workload, election, data);
      }
      return cluster;
    }

    @Override
    public void close() throws IOException {
      if (cluster != null) {
        cluster.close();
      }
    }
  }

  private void run(NodeJvms jvms, double untilS) throws IOException, InterruptedException {
    List<Path> shown = new ArrayList<>(exchange.publicFiles());
    plan.layout().nodes().stream().map(this::keyFile).distinct().forEach(shown::add);
    shown.add(exchange.election().credentialSeedFile());
    shown.add(exchange.election().officerKeyFile());
    SharedSetUp setUp = new SharedSetUp(plan, data, exchange);
    shown.addAll(setUp.files());
    exchange.show(host.nodesAddress(), this::notice, data, shown);
    Path election = data.resolve(plan.election());
    obtainElection(election, setUp);
    // Once here, or every node would index the roll and the tables at the same time.
    Manifest manifest = LocalElection.open(election).folder().manifest();
    out.println("Election " + manifest.idHex());
    jvms.milestones.reach(plan.isRehearsal() ? Phase.WARM_UP_SET_UP : Phase.SET_UP);
    Cluster cluster =
        jvms.serve(plan.workload(), election, data.resolve(plan.run()).resolve(NODES_DATA));
    running = cluster;
    out.println("Started " + host.nodes().stream().map(NodeSpec::name).toList());
    Probe probe = new Probe(manifest, exchange.network());
    Set<String> own = host.nodes().stream().map(NodeSpec::address).collect(Collectors.toSet());
    try (Background<Boolean> _ =
        plan.isRehearsal()
            ? null
            : new Background<>("ready", () -> markReady(probe, own, jvms.milestones))) {
      Instant start = exchange.awaitStart(plan.announcerFor(host));
      exchange.trace(
          new Tracer.Machine(
              host.name(),
              false,
              Cores.ANY,
              jvms.milestones,
              jvms.logs,
              cluster::samples,
              () -> probe.steps(own::contains)),
          start);
      play(cluster, new LoadClock(start), untilS);
    }
  }

  private static boolean markReady(Probe probe, Set<String> own, Milestones milestones)
      throws InterruptedException {
    while (!probe.notReady(own::contains).isEmpty()) {
      Thread.sleep(FileSharing.POLL);
    }
    milestones.reach(Phase.READY);
    return true;
  }

  private void play(Cluster cluster, LoadClock clock, double untilS) throws InterruptedException {
    double joinedS = clock.seconds();
    List<Fault> ahead = plan.workload().faults().stream().filter(f -> f.atS() >= joinedS).toList();
    Narrator say = new Narrator(clock, out::println);
    try (FaultPlayer _ = new FaultPlayer(ahead, cluster, clock, () -> Target.replica(1), say)) {
      if (joinedS < 0) {
        clock.sleepUntil(0);
        meter.add(cluster.samples());
        meter.loadBegins();
        meter.markWarmed(clock, plan.workload(), cluster::samples);
      }
      clock.sleepUntil(untilS);
    }
  }

  /** The first host leads the set-up. The others pass its public files down a binary tree. */
  private void obtainElection(Path election, SharedSetUp setUp)
      throws IOException, InterruptedException {
    int index = plan.nodeHosts().indexOf(host);
    if (index > 0) {
      String parent = plan.nodeHosts().get((index - 1) / 2).nodesAddress();
      out.println("Fetching the election from " + parent);
      try (Background<Boolean> _ = setUp.help(host, out)) {
        for (Path file : exchange.publicFiles()) {
          exchange.fetch(parent, data, file);
        }
      }
      for (NodeSpec node : host.nodes()) {
        exchange.fetchFromSetUp(data, keyFile(node));
      }
    } else if (!Files.exists(election)) {
      setUp.lead(election, out);
    }
  }

  private Path keyFile(NodeSpec node) {
    return node.owner().isAuthority()
        ? exchange.election().authorityKeyFile(node.owner().number())
        : exchange.election().replicaKeyFile(node.owner().number());
  }

  private HostStatus notice() {
    Cluster cluster = running;
    meter.add(cluster == null ? List.of() : cluster.samples());
    return new HostStatus.Nodes(
        plan.run(),
        ProcessHandle.current().pid(),
        meter.usage(),
        cluster == null ? List.of() : cluster.crashes());
  }
}
