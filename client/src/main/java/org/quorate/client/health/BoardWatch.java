package org.quorate.client.health;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.client.addresses.Endpoints;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps asking the replicas' {@code /health}, to know which answer, and for which election. */
public final class BoardWatch implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BoardWatch.class);
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration WHILE_MISSING = Duration.ofMillis(250);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** A replica counts as reached for this long after an answer, and after this watch's start. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  private record Answer(long at, String election) {}

  private final Network network;
  private final String election;
  private final Definition definition;
  private final boolean constant;
  private final Map<Endpoint, Answer> answers = new ConcurrentHashMap<>();
  private final Set<Endpoint> agreeing = ConcurrentHashMap.newKeySet();
  private Health.State logged = Health.State.READY;
  private volatile boolean closed;

  private BoardWatch(Manifest manifest, Network network, boolean constant, List<Endpoint> asked) {
    this.network = network;
    this.election = manifest.idHex();
    this.definition = manifest.definition();
    this.constant = constant;
    asked.forEach(replica -> answers.put(replica, new Answer(System.nanoTime(), election)));
    asked.forEach(replica -> network.after(Duration.ZERO, () -> ask(replica)));
  }

  /** For a process of a replica, which needs a quorum of the sequencers for as long as it runs. */
  public static BoardWatch ofSequencers(Manifest manifest, Network network) {
    List<Endpoint> sequencers =
        manifest.definition().replicas().stream()
            .map(replica -> new Endpoint(replica.sequencer(), Pin.of(replica.pin())))
            .toList();
    return new BoardWatch(manifest, network, true, sequencers);
  }

  /** For an authority. It stops once a quorum has named its election. */
  public static BoardWatch ofElection(Manifest manifest, Network network) {
    List<Endpoint> workers =
        IntStream.rangeClosed(1, manifest.definition().replicas().size())
            .mapToObj(replica -> Endpoints.worker(manifest.definition(), replica, 0))
            .toList();
    return new BoardWatch(manifest, network, false, workers);
  }

  private void ask(Endpoint replica) {
    if (closed || (!constant && agreeing.size() >= definition.quorum())) {
      return;
    }
    Futures.then(
        network.send(replica, Request.get("/health"), TIMEOUT),
        (response, _) -> {
          String named = response == null ? null : response.headers().get(Routes.ELECTION_HEADER);
          if (named != null) {
            answers.put(replica, new Answer(System.nanoTime(), named));
          }
          if (election.equals(named)) {
            agreeing.add(replica);
          }
          logChange();
          network.after(named == null && constant ? WHILE_MISSING : EVERY, () -> ask(replica));
        });
  }

  private synchronized void logChange() {
    Health health = health();
    if (health.state() != logged && !closed) {
      logged = health.state();
      if (health.ready()) {
        LOG.info("this node reaches its election's board again");
      } else {
        LOG.warn("this node is not ready: {}", health.cause());
      }
    }
  }

  public Health health() {
    long now = System.nanoTime();
    List<Answer> fresh =
        answers.values().stream().filter(answer -> now - answer.at < SILENCE.toNanos()).toList();
    long reached = fresh.stream().filter(answer -> answer.election.equals(election)).count();
    if (fresh.size() - reached > definition.faults()) {
      return new Health(
          Health.State.WRONG_ELECTION,
          "%d replicas serve another election than %s. Check its --election folder."
              .formatted(fresh.size() - reached, election));
    }
    return constant && reached < definition.quorum()
        ? Health.cutOff(
            "it reaches %d replicas, its own included, and a quorum is %d"
                .formatted(reached, definition.quorum()))
        : Health.READY;
  }

  @Override
  public void close() {
    closed = true;
  }
}
