package org.quorate.lab.drill.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.election.AuthorityAddresses;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaAddresses;
import org.quorate.election.WorkerAddresses;
import org.quorate.lab.drill.cluster.NodeSpec.Part;
import org.quorate.lab.drill.workload.Amending;
import org.quorate.lab.drill.workload.Target;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;

/** Every process of a drill's election. A worker's peer port is the one after its public port. */
public record Layout(List<NodeSpec> nodes) {
  /** Each process gets this many consecutive ports. */
  public static final int PORTS_PER_NODE = PortBlock.PORTS_PER_NODE;

  /** One process for each organisation. */
  public static Layout simple(int replicas, Supplier<String> addresses) {
    return withWorkers(replicas, 1, addresses);
  }

  /** One process for each authority, and this many for each replica. */
  public static Layout withWorkers(int replicas, int workers, Supplier<String> addresses) {
    List<NodeSpec> nodes = new ArrayList<>();
    for (int r = 1; r <= replicas; r++) {
      for (int index = 0; index < workers; index++) {
        nodes.add(new NodeSpec(Target.replica(r), Part.WORKER, index, addresses.get(), List.of()));
      }
    }
    for (int j = 1; j <= Workload.AUTHORITIES; j++) {
      nodes.add(new NodeSpec(Target.authority(j), Part.SERVER, 0, addresses.get(), List.of()));
    }
    return new Layout(List.copyOf(nodes));
  }

  /** Runs the real set-up for these addresses, with fresh keys and an officer who may close. */
  public LocalElection createElection(
      Workload workload, List<String> questions, Path folder, Progress progress)
      throws IOException {
    return beginElection(workload, questions, folder).finish(null, progress);
  }

  /** As {@link #createElection}, but only up to the roll. */
  public LocalElection beginElection(Workload workload, List<String> questions, Path folder)
      throws IOException {
    LocalElection.Builder builder =
        LocalElection.builder(
                IntStream.rangeClosed(1, Workload.AUTHORITIES).mapToObj(this::authority).toList(),
                IntStream.rangeClosed(1, workload.replicas()).mapToObj(this::replica).toList())
            .title("Quorate rehearsal")
            .members(workload.members())
            .questions(questions)
            .rules(workload.layout().rules())
            .threshold(Workload.THRESHOLD)
            .ownReplicas()
            .spares(Amending.spares(workload))
            .officer(true);
    workload.definedSections().ifPresent(builder::sections);
    return builder.begin(folder);
  }

  /** The addresses of the shards that this process may use: none, unless it runs a counter. */
  public List<String> shardsFor(NodeSpec node) {
    boolean counts =
        node.owner().isAuthority()
            && authority(node.owner().number()).counter().equals(node.address());
    return counts ? addresses(node.owner(), Part.SHARD) : List.of();
  }

  private List<String> addresses(Target owner, Part part) {
    return nodes.stream()
        .filter(node -> node.owner().equals(owner) && node.part() == part)
        .map(NodeSpec::address)
        .toList();
  }

  private AuthorityAddresses authority(int j) {
    List<String> servers = addresses(Target.authority(j), Part.SERVER);
    List<String> counters = addresses(Target.authority(j), Part.COUNTER);
    return new AuthorityAddresses(servers, (counters.isEmpty() ? servers : counters).getFirst());
  }

  private ReplicaAddresses replica(int r) {
    List<WorkerAddresses> workers =
        addresses(Target.replica(r), Part.WORKER).stream()
            .map(address -> new WorkerAddresses(address, nextPort(address)))
            .toList();
    List<String> sequencers = addresses(Target.replica(r), Part.SEQUENCER);
    return new ReplicaAddresses(
        workers, sequencers.isEmpty() ? workers.getFirst().peerAddress() : sequencers.getFirst());
  }

  private static String nextPort(String address) {
    int colon = address.lastIndexOf(':');
    return address.substring(0, colon + 1) + (Integer.parseInt(address.substring(colon + 1)) + 1);
  }
}
