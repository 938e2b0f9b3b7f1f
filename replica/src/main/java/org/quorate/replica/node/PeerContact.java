package org.quorate.replica.node;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.UnaryOperator;
import org.quorate.base.ByteWriter;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.PeerProtocol;

/**
 * Whether the other replicas reach this process. Its own calls cannot show that: they get through a
 * firewall that lets nothing in, and they need no right address for it. So each port notes who has
 * called, and a greeting asks for a call to any port that has had none of late.
 *
 * <p>Sequencers greet sequencers, and a worker greets the one with its number in each replica. So
 * no process's links grow with the number of workers.
 */
final class PeerContact implements AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration WHILE_UNWELL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Request HEALTH = Request.get(Routes.HEALTH);

  /** A replica counts for this long after its call, and after the port has opened. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  /** A worker's port that has had no call from a replica for this long asks for one. */
  private static final Duration QUIET = Duration.ofMillis(1500);

  private static final int MOST_CALLED_BACK = 16;

  private final PeerPorts peers;
  private final String election;

  /** The first address of the peer port of each worker in this process, by its index. */
  private final Map<Integer, String> workerPorts;

  private final int quorum;
  private final UnaryOperator<String> place;

  /** For each port, when each replica last called. */
  private final Map<String, AtomicLongArray> calls = new ConcurrentHashMap<>();

  /** What this replica's sequencer says of its contact and the log, if it is in another process. */
  private volatile Health sequencer = Health.READY;

  private volatile long sequencerHeardAt = System.nanoTime();
  private volatile boolean closed;

  /** {@code place} tells where one of this replica's addresses has moved to by now. */
  PeerContact(
      PeerPorts peers,
      String election,
      int quorum,
      Map<Integer, String> workerPorts,
      UnaryOperator<String> place) {
    this.election = election;
    this.workerPorts = workerPorts;
    this.place = place;
    this.peers = peers;
    this.quorum = quorum;
  }

  /** Notes who calls the peer port that was first published at this address. */
  Handler watching(String address, Handler routes) {
    AtomicLongArray last = new AtomicLongArray(peers.count());
    for (int i = 0; i < last.length(); i++) {
      last.set(i, System.nanoTime());
    }
    calls.put(address, last);
    return request -> {
      last.lazySet(peers.sender(request) - 1, System.nanoTime());
      return request.path().equals(PeerProtocol.GREET)
          ? greeted(request).now()
          : routes.handle(request);
    };
  }

  private Response greeted(Request greeting) {
    int caller = peers.sender(greeting);
    if (greeting.body().length > MOST_CALLED_BACK) {
      return Response.text(400, "a greeting names at most " + MOST_CALLED_BACK + " workers");
    }
    for (byte index : greeting.body()) {
      if (Byte.toUnsignedInt(index) < peers.workerCount(caller)) {
        var _ = peers.ask(peers.worker(caller, Byte.toUnsignedInt(index), 0), HEALTH, TIMEOUT);
      }
    }
    return Response.ok(new byte[0]).withHeader(Routes.ELECTION_HEADER, election);
  }

  CompletableFuture<Response> greetSequencer(int replica) {
    return peers.ask(peers.sequencer(replica), greeting(replica), TIMEOUT);
  }

  /** For a process without the sequencer. It turns to a sequencer only if a worker is silent. */
  CompletableFuture<Response> greetWorker(int replica) {
    if (replica == peers.self()) {
      return greetSequencer(replica);
    }
    Endpoint partner = peers.worker(replica, Collections.min(workerPorts.keySet()), 0);
    return peers
        .ask(partner, greeting(replica), EVERY)
        .exceptionallyCompose(_ -> greetSequencer(replica));
  }

  private Request greeting(int replica) {
    long now = System.nanoTime();
    Map<Integer, Long> quietFor = new HashMap<>();
    workerPorts.forEach(
        (index, port) -> {
          AtomicLongArray last = calls.get(port);
          if (last != null && replica != peers.self()) {
            quietFor.put(index, now - last.get(replica - 1));
          }
        });
    ByteWriter body = new ByteWriter();
    quietFor.entrySet().stream()
        .filter(worker -> worker.getValue() > QUIET.toNanos())
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MOST_CALLED_BACK)
        .forEach(worker -> body.u8(worker.getKey()));
    return Request.post(PeerProtocol.GREET, body.bytes());
  }

  /** For a process without the sequencer, whose own port the public cannot ask. */
  void followSequencer() {
    if (closed) {
      return;
    }
    Endpoint own = peers.sequencer(peers.self());
    Futures.then(
        peers.ask(own, HEALTH, TIMEOUT),
        (response, _) -> {
          Health said = response == null ? unanswered(own) : answered(own, Health.of(response));
          sequencer = new Health(said.faults().stream().filter(PeerContact::isPassedOn).toList());
          peers.after(said.ready() ? EVERY : WHILE_UNWELL, this::followSequencer);
        });
  }

  /** A worker tells for itself that it is catching up, or that its election is the wrong one. */
  static boolean isPassedOn(NodeFault fault) {
    return fault.kind() != NodeFault.Kind.CATCHING_UP
        && fault.kind() != NodeFault.Kind.WRONG_ELECTION;
  }

  private Health unanswered(Endpoint own) {
    return System.nanoTime() - sequencerHeardAt < SILENCE.toNanos()
        ? Health.READY
        : Health.cutOff("its sequencer at " + place.apply(own.address()) + " does not answer");
  }

  private Health answered(Endpoint own, Health said) {
    sequencerHeardAt = System.nanoTime();
    String says = "its sequencer at " + place.apply(own.address()) + " says: ";
    return new Health(
        said.faults().stream()
            .map(
                fault ->
                    fault.kind() == NodeFault.Kind.DAMAGED
                        ? new NodeFault(fault.kind(), says + fault.cause())
                        : fault)
            .toList());
  }

  Health health() {
    long now = System.nanoTime();
    for (var port : calls.entrySet()) {
      int others = 0;
      for (int r = 1; r <= peers.count(); r++) {
        others += r != peers.self() && now - port.getValue().get(r - 1) < SILENCE.toNanos() ? 1 : 0;
      }
      if (others < quorum - 1) {
        return Health.cutOff(
            "%d other replicas reach the peer port %s, and a quorum needs %d"
                .formatted(others, place.apply(port.getKey()), quorum - 1));
      }
    }
    return sequencer;
  }

  @Override
  public void close() {
    closed = true;
  }
}
