package org.quorate.lab.drill;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.audit.EvidenceFile;
import org.quorate.audit.Monitor;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.election.Progress;
import org.quorate.election.ReplicaKeyring;
import org.quorate.lab.drill.cluster.Layout;
import org.quorate.lab.drill.workload.Workload;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.lab.fixture.PortBlock;
import org.quorate.lab.fixture.StandInAuthorities;
import org.quorate.lab.fixture.memory.LocalCaster;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.HttpNetwork;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.roll.MemberKey;
import org.quorate.replica.node.ReplicaNode;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Receipt;

/**
 * Forks a real board of four replicas, which tolerates one liar. Replicas 3 and 4 each run twice,
 * once beside honest replica 1 and once beside honest replica 2, so both sides have a quorum.
 */
@Timeout(180)
class ForkTest {
  private static final List<Integer> TWINS = List.of(3, 4);

  @TempDir Path folder;
  private final Deque<AutoCloseable> open = new ArrayDeque<>();
  private LocalElection election;
  private Manifest manifest;
  private Network client;

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable resource : open) {
      resource.close();
    }
  }

  @ParameterizedTest(name = "2 ballots on one side and {0} on the other")
  @ValueSource(ints = {2, 5})
  void theMonitorProvesTheForkAndNamesOnlyTheTwins(int otherSide) throws Exception {
    PortBlock ports = keep(PortBlock.reserve());
    Workload workload = Workloads.steady(1, 10, "");
    election =
        Layout.simple(4, ports::nextAddress)
            .createElection(workload, workload.questionTexts(), folder, Progress.NONE);
    manifest = election.folder().manifest();
    client = keep(HttpNetwork.client(1));
    Map<String, String> secondTwins = new HashMap<>();
    for (int twin : TWINS) {
      secondTwins.put(worker(twin).address(), ports.nextAddress());
      secondTwins.put(worker(twin).peerAddress(), ports.nextAddress());
    }
    startSide(1, Map.of(), worker(2));
    startSide(2, secondTwins, worker(1));

    castAll(1, 0, 2);
    castAll(2, 10, otherSide);
    Monitor monitor = keep(new Monitor(manifest, client, folder.resolve("evidence"), _ -> {}));
    Eventually.holds(
        "evidence",
        () -> {
          monitor.round();
          return !monitor.evidence().isEmpty();
        });

    assertFalse(monitor.evidence().isEmpty());
    for (Path file : monitor.evidence()) {
      ForkEvidence evidence = EvidenceFile.check(file).evidence();
      assertTrue(evidence.isFork());
      assertEquals(Set.copyOf(TWINS), evidence.doubleSigners());
      assertEquals(3, evidence.smaller().size());
      assertEquals(1 + otherSide, evidence.larger().size());
    }
  }

  private void startSide(int honest, Map<String, String> moved, Definition.Worker beyond)
      throws IOException {
    for (int replica : List.of(honest, TWINS.get(0), TWINS.get(1))) {
      ReplicaKeyring keys = election.replicaKeys(replica);
      Network side =
          keep(
              new Side(
                  HttpNetwork.node(keys.tls(), 1),
                  moved,
                  Set.of(beyond.address(), beyond.peerAddress())));
      Path data = folder.resolve("side-" + honest + "-replica-" + replica);
      ReplicaNode node =
          ReplicaNode.start(
              new ReplicaNode.Config(
                  election.folder(), keys, data, ReplicaPart.WHOLE, Clock.systemUTC(), null),
              new StandInAuthorities(side, manifest.definition()));
      keep(node);
      node.beginLog();
    }
  }

  /** Gets a receipt, signed by a quorum, for each of these members. */
  private void castAll(int replica, int firstMember, int count) throws InterruptedException {
    var secrets = IntStream.rangeClosed(1, 7).mapToObj(j -> election.authorityKeys(j).secrets());
    LocalCaster caster = new LocalCaster(manifest, election.folder(), secrets.toList());
    Endpoint to = new AddressBook(manifest.definition()).publicPort(replica, 0);
    for (int member = firstMember; member < firstMember + count; member++) {
      var key =
          MemberKey.derive(
              manifest.definition(), List.of(election.credentials().credential(member)));
      byte[] ballot = caster.cast(key, List.of(new boolean[2])).getFirst();
      Response reply =
          Eventually.sees("a receipt", () -> post(to, ballot), one -> one.status() != 503);
      assertEquals(
          member - firstMember + 1,
          Receipt.verify(reply.body(), ballot, manifest.policy()).index());
    }
  }

  private Response post(Endpoint to, byte[] ballot) {
    return client
        .send(to, Request.post("/ballots", ballot), Duration.ofSeconds(30))
        .exceptionally(_ -> Response.busy(Duration.ZERO))
        .join();
  }

  private Definition.Worker worker(int replica) {
    return manifest.definition().replica(replica).workers().getFirst();
  }

  private <T extends AutoCloseable> T keep(T resource) {
    open.push(resource);
    return resource;
  }

  /** One side's view: its twins may live at other addresses, and the other side is out of reach. */
  private record Side(Network wire, Map<String, String> moved, Set<String> beyond)
      implements Network {
    @Override
    public Listener listen(ListenOptions o, Handler handler) {
      String address = moved.getOrDefault(o.address(), o.address());
      return wire.listen(
          new ListenOptions(address, o.identity(), o.maxBodyBytes(), o.peers(), null), handler);
    }

    @Override
    public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
      if (beyond.contains(to.address())) {
        return CompletableFuture.failedFuture(new Unreachable("partitioned", false));
      }
      String address = moved.getOrDefault(to.address(), to.address());
      return wire.send(new Endpoint(address, to.pin()), request, timeout);
    }

    @Override
    public Cancel after(Duration delay, Runnable task) {
      return wire.after(delay, task);
    }

    @Override
    public void close() {
      wire.close();
    }
  }
}
