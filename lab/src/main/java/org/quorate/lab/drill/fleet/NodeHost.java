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

  private NodeHost(Host host, Path data, FileSharing exchange, PrintStream out) {
    this.plan = exchange.plan();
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
    try (FileSharing exchange = new FileSharing(folder);
        NodeJvms jvms = new NodeJvms(host.nodes(), run.resolve("logs"))) {
      exchange.listen(host.nodesAddress());
      host.nodes().forEach(node -> exchange.showLog(node, jvms.logs.resolve(node.name() + ".log")));
      NodeHost real = new NodeHost(host, data, exchange, out);
      if (folder.plan().warmUp() && !Files.exists(run.resolve(NODES_DATA))) {
        NodeHost throwaway = new NodeHost(host, data, exchange.rehearsal(), out);
        Manifest manifest = throwaway.setUp(jvms.milestones);
        try (Background<Manifest> setUp =
            new Background<>("set-up", () -> real.setUp(jvms.milestones))) {
          throwaway.run(manifest, jvms, throwaway.plan.leftAtS());
          jvms.milestones.reach(Phase.WARM_UP);
          real.run(setUp.join(), jvms, YEAR_S);
        }
      } else {
        real.run(real.setUp(jvms.milestones), jvms, YEAR_S);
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

  /** The first host leads the set-up, and the others fetch its files. */
  private Manifest setUp(Milestones milestones) throws IOException, InterruptedException {
    SharedSetUp setUp = new SharedSetUp(plan, data, exchange);
    List<Path> shown = new ArrayList<>(exchange.electionFiles());
    shown.addAll(setUp.files());
    exchange.show(this::notice, data, shown);
    Path election = data.resolve(plan.election());
    if (!host.equals(plan.nodeHosts().getFirst())) {
      List<Host> sources = plan.sourcesFor(host);
      out.println("Fetching the election from " + sources.getFirst().name());
      try (Background<Boolean> _ = setUp.help(host, out)) {
        for (Path file : exchange.electionFiles()) {
          exchange.fetch(sources, data, file);
        }
      }
    } else if (!Files.exists(election)) {
      setUp.lead(election, out);
    }
    // Once here, or every node would index the roll and the tables at the same time.
    Manifest manifest = LocalElection.open(election).folder().manifest();
    out.println("Election " + manifest.idHex());
    milestones.reach(plan.isRehearsal() ? Phase.WARM_UP_SET_UP : Phase.SET_UP);
    return manifest;
  }

  private void run(Manifest manifest, NodeJvms jvms, double untilS)
      throws IOException, InterruptedException {
    Path election = data.resolve(plan.election());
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
      Instant start = exchange.awaitStart(plan.announcersFor(host));
      if (!plan.isRehearsal()) {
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
      }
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

  private HostStatus notice() {
    Cluster cluster = running;
    meter.add(cluster == null ? List.of() : cluster.samples());
    return new HostStatus.Nodes(
        ProcessHandle.current().pid(),
        meter.usage(),
        cluster == null ? List.of() : cluster.crashes());
  }
}
