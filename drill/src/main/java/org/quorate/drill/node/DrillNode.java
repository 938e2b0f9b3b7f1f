package org.quorate.drill.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Map;
import java.util.TreeMap;
import org.quorate.authority.AuthorityNode;
import org.quorate.board.ReplicaNode;
import org.quorate.drill.cluster.NodeSpec;
import org.quorate.drill.workload.Lie;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.LocalElection;
import org.quorate.election.ReplicaKeyring;
import org.quorate.wire.HttpNetwork;
import org.quorate.wire.Json;
import org.quorate.wire.Network;
import org.quorate.wire.TlsIdentity;
import org.slf4j.LoggerFactory;

/**
 * The main class of a drill's nodes. It runs the same authority or replica as operators do, behind
 * a network that can be cut or made to lie. It takes its {@link Conduct} from standard input, and
 * exits when that ends, so it cannot outlive the drill.
 *
 * <p>Arguments: the election's set-up folder, the data folder, and the {@link NodeSpec} as JSON.
 */
public final class DrillNode {
  /** As in an operator's node. */
  private static final int CORES_PER_EVENT_LOOP = 4;

  private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
  private volatile Conduct conduct = nextConduct();

  private DrillNode() {}

  public static void main(String[] args) {
    try {
      new DrillNode()
          .run(
              LocalElection.open(Path.of(args[0])),
              Path.of(args[1]),
              Json.read(args[2].getBytes(UTF_8), NodeSpec.class));
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(DrillNode.class).error("the node could not start", e);
      Runtime.getRuntime().halt(1);
    }
  }

  private void run(LocalElection election, Path data, NodeSpec spec) throws IOException {
    Thread.ofPlatform()
        .name("conduct")
        .start(
            () -> {
              while (true) {
                conduct = nextConduct();
              }
            });
    int number = spec.owner().number();
    if (spec.owner().isAuthority()) {
      startAuthority(election.folder(), election.authorityKeys(number), data, spec);
    } else {
      startReplica(election.folder(), election.replicaKeys(number), data, spec);
    }
  }

  private Conduct nextConduct() {
    try {
      String line = input.readLine();
      if (line != null) {
        return Json.read(line.getBytes(UTF_8), Conduct.class);
      }
    } catch (IOException e) {
      // The drill has gone, just as if the input had ended.
    }
    Runtime.getRuntime().halt(0);
    throw new AssertionError();
  }

  private void startAuthority(
      ElectionFolder folder, AuthorityKeyring keys, Path data, NodeSpec spec) throws IOException {
    org.quorate.authority.Part part =
        switch (spec.part()) {
          case COUNTER -> new org.quorate.authority.Part.Counter();
          case SHARD -> new org.quorate.authority.Part.Shard(spec.address());
          default -> new org.quorate.authority.Part.Server(spec.index());
        };
    AuthorityNode.start(
        AuthorityNode.Config.of(folder, keys, data).withPart(part).withShards(spec.shards()),
        network(keys.tls(), AuthorityLies.of(folder.manifest(), keys.secrets())));
  }

  private void startReplica(ElectionFolder folder, ReplicaKeyring keys, Path data, NodeSpec spec)
      throws IOException {
    org.quorate.board.Part part =
        spec.part() == NodeSpec.Part.SEQUENCER
            ? org.quorate.board.Part.SEQUENCER
            : org.quorate.board.Part.worker(spec.index() + 1);
    ReplicaNode.start(
        new ReplicaNode.Config(folder, keys, data, part, Clock.systemUTC(), null),
        network(keys.tls(), ReplicaLies.of(folder.manifest(), keys)));
  }

  private Network network(TlsIdentity identity, Map<Lie, Meddler> lies) {
    int cores = Runtime.getRuntime().availableProcessors();
    Network network =
        new IsolatedNetwork(
            HttpNetwork.node(identity, Math.ceilDiv(cores, CORES_PER_EVENT_LOOP)),
            () -> conduct.isolated());
    for (var lie : new TreeMap<>(lies).entrySet()) {
      network =
          new MeddledNetwork(network, lie.getValue(), () -> conduct.lies().contains(lie.getKey()));
    }
    return network;
  }
}
