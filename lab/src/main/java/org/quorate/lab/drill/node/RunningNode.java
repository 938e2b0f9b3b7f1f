package org.quorate.lab.drill.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.quorate.authority.AuthorityNode;
import org.quorate.authority.AuthorityPart;
import org.quorate.election.AuthorityKeyring;
import org.quorate.election.ElectionFolder;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.drill.cluster.NodeSpec;
import org.quorate.lab.drill.disk.DiskState;
import org.quorate.lab.drill.disk.PlayedDisk;
import org.quorate.lab.drill.distance.Distance;
import org.quorate.lab.drill.workload.Lie;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.TlsIdentity;
import org.quorate.net.Wire;
import org.quorate.protocol.definition.Definition;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;

/**
 * The same authority or replica as operators run, behind a network that can be cut, slowed or made
 * to lie.
 */
public final class RunningNode {
  private final Supplier<Conduct> conduct;
  private final Wire wire;
  private final Deque<AutoCloseable> running = new ArrayDeque<>();

  /** Serves the election that {@code first} names, and asks {@code conduct} how to behave. */
  public RunningNode(NodeSpec spec, Conduct first, Supplier<Conduct> conduct) throws IOException {
    this.conduct = conduct;
    LocalElection election = LocalElection.open(Path.of(first.election()));
    Path real = Path.of(first.data());
    DiskState disk = first.disk();
    Path data =
        disk == null
            ? real
            : PlayedDisk.at(real, () -> Objects.requireNonNullElse(conduct.get().disk(), disk));
    int number = spec.owner().number();
    Duration roundTrip = Duration.ofMillis(Objects.requireNonNullElse(first.roundTripMs(), 0));
    wire = Distance.fromSite(election.folder().definition(), number, roundTrip);
    running.push(
        spec.owner().isAuthority()
            ? startAuthority(election.folder(), election.authorityKeys(number), data, spec)
            : startReplica(election.folder(), election.replicaKeys(number), data, spec));
  }

  public void stop() throws Exception {
    while (!running.isEmpty()) {
      running.pop().close();
    }
  }

  private AuthorityNode startAuthority(
      ElectionFolder folder, AuthorityKeyring keys, Path data, NodeSpec spec) throws IOException {
    AuthorityPart part =
        switch (spec.part()) {
          case COUNTER -> new AuthorityPart.Counter();
          case SHARD -> new AuthorityPart.Shard(spec.address());
          default -> new AuthorityPart.Server(spec.index());
        };
    Network sockets = sockets(keys.tls());
    Map<Lie, Meddler> lies = new TreeMap<>(AuthorityLies.of(folder.manifest(), keys.secrets()));
    lies.putAll(LightLie.all(folder.manifest(), keys.secrets()));
    lies.put(
        Lie.MANY_SERVERS,
        new ManyServers(
            folder.manifest(), keys, spec.address(), sockets, () -> tells(Lie.MANY_SERVERS)));
    return AuthorityNode.start(
        AuthorityNode.Config.of(folder, keys, data)
            .withPart(part)
            .withShards(spec.shards())
            .withClock(clock()),
        network(sockets, data, lies));
  }

  private ReplicaNode startReplica(
      ElectionFolder folder, ReplicaKeyring keys, Path data, NodeSpec spec) throws IOException {
    ReplicaPart part =
        spec.part() == NodeSpec.Part.SEQUENCER
            ? ReplicaPart.SEQUENCER
            : ReplicaPart.worker(spec.index() + 1);
    Network network = network(sockets(keys.tls()), data, ReplicaLies.of(folder.manifest(), keys));
    ReplicaNode node =
        ReplicaNode.start(new ReplicaNode.Config(folder, keys, data, part, clock(), null), network);
    Definition.Replica own = folder.definition().replica(spec.owner().number());
    boolean sequences =
        spec.part() == NodeSpec.Part.SEQUENCER
            || own.workers().get(spec.index()).peerAddress().equals(own.sequencer());
    // A drill's election is open before its nodes run. The mark outlasts a wiped data folder.
    Path startedOnce = Path.of(data + ".started");
    if (sequences && !Files.exists(startedOnce)) {
      node.beginLog();
      Files.createFile(startedOnce);
    }
    return node;
  }

  private Clock clock() {
    InstantSource source = () -> Instant.now().plusMillis(conduct.get().clockAheadMs());
    return source.withZone(ZoneOffset.UTC);
  }

  private boolean tells(Lie lie) {
    return conduct.get().lies().contains(lie);
  }

  private Network sockets(TlsIdentity identity) {
    int cores = Runtime.getRuntime().availableProcessors();
    return new IsolatedNetwork(
        HttpNetwork.node(identity, cores, wire), () -> conduct.get().isolated());
  }

  private Network network(Network sockets, Path data, Map<Lie, Meddler> ofItsRole) {
    Map<Lie, Meddler> lies = new TreeMap<>(ofItsRole);
    lies.putAll(GreedyLies.of(sockets, Path.of(data + ".endless")));
    Network network = sockets;
    network =
        new MeddledNetwork(
            network,
            new Delay(network, () -> Duration.ofMillis(conduct.get().delayMs())),
            () -> conduct.get().delayMs() > 0);
    network =
        new MeddledNetwork(
            network, new LostCalls(), () -> Boolean.TRUE.equals(conduct.get().callsLost()));
    for (var lie : lies.entrySet()) {
      network = new MeddledNetwork(network, lie.getValue(), () -> tells(lie.getKey()));
    }
    running.push(network);
    return network;
  }
}
