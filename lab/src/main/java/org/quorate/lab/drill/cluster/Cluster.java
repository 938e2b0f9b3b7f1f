package org.quorate.lab.drill.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.quorate.lab.drill.cluster.NodeProcess.Crash;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;

/** The nodes that run on this machine. None outlives this process, however it ends. */
public final class Cluster implements AutoCloseable {
  private final List<NodeProcess> nodes;
  private final Cores cores;

  private Cluster(List<NodeProcess> nodes, Cores cores) {
    this.cores = cores;
    this.nodes = nodes;
  }

  /**
   * Starts the processes and returns at once.
   *
   * @param election a folder made by {@link Layout#createElection}
   * @param data holds a data folder for each node
   * @param logs holds a log for each node
   * @param cores those that the nodes are sized for, and share after {@link #confine}
   */
  public static Cluster start(
      List<NodeSpec> specs, Workload workload, Path election, Path data, Path logs, Cores cores)
      throws IOException {
    Jvm jvm = Jvm.sharedBy(Math.max(1, specs.size()), cores);
    return start(specs, workload, election, data, logs, cores, jvm);
  }

  /** The same, in JVMs like this one. */
  public static Cluster start(
      List<NodeSpec> specs,
      Workload workload,
      Path election,
      Path data,
      Path logs,
      Cores cores,
      Jvm jvm)
      throws IOException {
    Files.createDirectories(data);
    Files.createDirectories(logs);
    Cluster cluster =
        new Cluster(
            specs.stream()
                .map(
                    spec ->
                        new NodeProcess(
                            spec,
                            jvm,
                            workload,
                            election,
                            data.resolve(spec.name()),
                            logs.resolve(spec.name() + ".log")))
                .toList(),
            cores);
    try {
      for (NodeProcess node : cluster.nodes) {
        node.settle();
      }
      return cluster;
    } catch (IOException e) {
      cluster.close();
      throw e;
    }
  }

  /** Has the running JVMs serve another election, made for the same addresses, and returns. */
  public void moveTo(Workload workload, Path election, Path data) throws IOException {
    Files.createDirectories(data);
    for (NodeProcess node : nodes) {
      node.moveTo(workload, election, data.resolve(node.spec().name()));
    }
  }

  /** Stops every node, and then starts each on this release, with the data that it had. */
  public void upgrade() throws IOException {
    for (NodeProcess node : nodes) {
      node.stopToUpgrade();
    }
    for (NodeProcess node : nodes) {
      node.settle();
    }
  }

  public List<NodeProcess> nodes() {
    return nodes;
  }

  /** From now on the nodes have only their cores. Until then they start and warm up on all. */
  public void confine() throws IOException {
    for (NodeProcess node : nodes) {
      node.confine(cores);
    }
  }

  /** Puts every node's clock this far ahead of the machine's. */
  public void setClocks(Duration ahead) throws IOException {
    for (NodeProcess node : nodes) {
      node.setClock(ahead);
    }
  }

  /** The target's processes on this machine; for the leader, those of every replica. */
  public List<NodeProcess> of(Target target) {
    return nodes.stream()
        .filter(
            node ->
                target.equals(Target.LEADER)
                    ? !node.spec().owner().isAuthority()
                    : node.spec().owner().equals(target))
        .toList();
  }

  /** A sample of every process that has run, dead or alive. */
  public List<Sample> samples() {
    return nodes.stream().flatMap(node -> node.samples().stream()).toList();
  }

  public List<Crash> crashes() {
    return nodes.stream().flatMap(node -> node.crashes().stream()).toList();
  }

  @Override
  public void close() throws IOException {
    for (NodeProcess node : nodes) {
      node.retire();
    }
  }
}
