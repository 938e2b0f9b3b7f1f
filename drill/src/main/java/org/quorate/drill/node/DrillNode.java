package org.quorate.drill.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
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
 * <p>Its one argument is the {@link NodeSpec} as JSON.
 */
public final class DrillNode {
  /** As in an operator's node. */
  private static final int CORES_PER_EVENT_LOOP = 4;

  private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
  private final Semaphore changes = new Semaphore(0);
  private final Deque<AutoCloseable> running = new ArrayDeque<>();
  private volatile Conduct conduct = nextConduct();

  private DrillNode() {}

  public static void main(String[] args) {
    try {
      new DrillNode().run(Json.read(args[0].getBytes(UTF_8), NodeSpec.class));
    } catch (Exception e) {
      LoggerFactory.getLogger(DrillNode.class).error("the node could not start", e);
      Runtime.getRuntime().halt(1);
    }
  }

  /** Serves one election after another. */
  private void run(NodeSpec spec) throws Exception {
    Thread.ofPlatform().name("conduct").start(this::listen);
    while (true) {
      Conduct first = conduct;
      LocalElection election = LocalElection.open(Path.of(first.election()));
      Path data = Path.of(first.data());
      int number = spec.owner().number();
      running.push(
          spec.owner().isAuthority()
              ? startAuthority(election.folder(), election.authorityKeys(number), data, spec)
              : startReplica(election.folder(), election.replicaKeys(number), data, spec));
      while (conduct.election().equals(first.election())) {
        changes.acquire();
      }
      while (!running.isEmpty()) {
        running.pop().close();
      }
    }
  }

  private void listen() {
    while (true) {
      conduct = nextConduct();
      changes.release();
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

  private AuthorityNode startAuthority(
      ElectionFolder folder, AuthorityKeyring keys, Path data, NodeSpec spec) throws IOException {
    org.quorate.authority.Part part =
        switch (spec.part()) {
          case COUNTER -> new org.quorate.authority.Part.Counter();
          case SHARD -> new org.quorate.authority.Part.Shard(spec.address());
          default -> new org.quorate.authority.Part.Server(spec.index());
        };
    return AuthorityNode.start(
        AuthorityNode.Config.of(folder, keys, data).withPart(part).withShards(spec.shards()),
        network(keys.tls(), AuthorityLies.of(folder.manifest(), keys.secrets())));
  }

  private ReplicaNode startReplica(
      ElectionFolder folder, ReplicaKeyring keys, Path data, NodeSpec spec) throws IOException {
    org.quorate.board.Part part =
        spec.part() == NodeSpec.Part.SEQUENCER
            ? org.quorate.board.Part.SEQUENCER
            : org.quorate.board.Part.worker(spec.index() + 1);
    return ReplicaNode.start(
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
    running.push(network);
    return network;
  }
}
