package org.quorate.drill;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.quorate.drill.cluster.Cluster;
import org.quorate.drill.cluster.Layout;
import org.quorate.drill.cluster.PortBlock;
import org.quorate.drill.judge.Probe;
import org.quorate.drill.workload.Workload;
import org.quorate.election.LocalElection;
import org.quorate.election.Progress;
import org.quorate.protocol.Manifest;
import org.quorate.wire.HttpNetwork;

/** A fresh election with all its nodes running on this machine, and a network to ask them by. */
public record LocalRig(
    LocalElection election,
    Manifest manifest,
    Cluster cluster,
    HttpNetwork network,
    PortBlock ports)
    implements AutoCloseable {

  /** Twenty JVMs that warm up on two cores need most of this. */
  private static final Duration START_LIMIT = Duration.ofMinutes(5);

  private static final Duration POLL = Duration.ofMillis(200);

  /** Makes the election in {@code work} and starts its nodes, without waiting for them. */
  public static LocalRig start(
      Workload workload, List<String> questions, Path work, Path logs, Progress progress)
      throws IOException {
    PortBlock ports = PortBlock.reserve();
    try {
      Layout layout = Layout.simple(workload.replicas(), ports::nextAddress);
      Path setUp = work.resolve("set-up");
      LocalElection election = layout.createElection(workload, questions, setUp, progress);
      Manifest manifest = election.folder().manifest();
      Cluster cluster = Cluster.start(layout.nodes(), setUp, work.resolve("data"), logs);
      return new LocalRig(election, manifest, cluster, HttpNetwork.client(1), ports);
    } catch (IOException | RuntimeException e) {
      ports.close();
      throw e;
    }
  }

  public Probe probe() {
    return new Probe(manifest, network);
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

  @Override
  public void close() throws IOException {
    try (ports;
        network) {
      cluster.close();
    }
  }
}
