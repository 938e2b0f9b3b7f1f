package org.quorate.replica.node;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.UnaryOperator;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Health;
import org.quorate.net.NodeFault;
import org.quorate.net.Request;
import org.quorate.net.Routes;
import org.quorate.replica.worker.PeerPorts;

/**
 * Whether the other replicas reach this process. Its own calls cannot show that: they get through a
 * firewall that lets nothing in, and they need no right address for it. So each sequencer greets
 * every peer port, and each port notes who has called.
 */
final class PeerContact implements AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration WHILE_UNWELL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Request GREETING = Request.get(Routes.HEALTH);

  /** A replica counts for this long after its call, and after the port has opened. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  private final PeerPorts peers;
  private final int quorum;
  private final UnaryOperator<String> place;

  /** For each port, when each replica last called. */
  private final Map<String, AtomicLongArray> calls = new ConcurrentHashMap<>();

  /** What this replica's sequencer says of its contact and the log, if it is in another process. */
  private volatile Health sequencer = Health.READY;

  private volatile long sequencerHeardAt = System.nanoTime();
  private volatile boolean closed;

  /** {@code place} tells where one of this replica's addresses has moved to by now. */
  PeerContact(PeerPorts peers, int quorum, UnaryOperator<String> place) {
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
      return routes.handle(request);
    };
  }

  /** For a sequencer. Every process asks the sequencers' health, so it need not greet those. */
  void greetWorkers() {
    if (closed) {
      return;
    }
    for (int r = 1; r <= peers.count(); r++) {
      for (int lane = 0; r != peers.self() && lane < peers.workerCount(r); lane++) {
        Endpoint worker = peers.worker(r, lane, 0);
        if (!worker.equals(peers.sequencer(r))) {
          var _ = peers.ask(worker, GREETING, TIMEOUT);
        }
      }
    }
    peers.after(EVERY, this::greetWorkers);
  }

  /** For a process without the sequencer, whose own port the public cannot ask. */
  void followSequencer() {
    if (closed) {
      return;
    }
    Endpoint own = peers.sequencer(peers.self());
    Futures.then(
        peers.ask(own, GREETING, TIMEOUT),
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
