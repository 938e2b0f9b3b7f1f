package org.quorate.client.health;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Fault;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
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

  /** What a replica says when the board may order nothing through it. */
  private static final Set<Health.State> OUT =
      Set.of(Health.State.JOINING, Health.State.CUT_OFF, Health.State.HALTED);

  private record Answer(long at, String election, boolean ready) {}

  private record Vote(long at, int replica) {}

  private final Network network;
  private final String election;
  private final Definition definition;
  private final int self;
  private final Place place;

  /** Sequencers count one that is out, or those that were cut off would wait for each other. */
  private final Set<Health.State> uncounted;

  private final Map<Integer, Answer> answers = new ConcurrentHashMap<>();

  /** The workers whose last answer was that they are cut off, and that their replica votes. */
  private final Map<Endpoint, Vote> votes = new ConcurrentHashMap<>();

  private Health.State logged = Health.State.READY;
  private volatile boolean closed;

  /** Whom to ask for a replica, by the number of tries so far. */
  private interface Place {
    Endpoint of(int replica, long turn);
  }

  private BoardWatch(
      Manifest manifest, Network network, int self, Set<Health.State> uncounted, Place place) {
    this.network = network;
    this.election = manifest.idHex();
    this.definition = manifest.definition();
    this.self = self;
    this.place = place;
    this.uncounted = uncounted;
    List<Integer> asked =
        IntStream.rangeClosed(1, definition.replicas().size())
            .filter(r -> r != self)
            .boxed()
            .toList();
    asked.forEach(replica -> answers.put(replica, new Answer(System.nanoTime(), election, false)));
    asked.forEach(replica -> network.after(Duration.ZERO, () -> ask(replica, 0)));
  }

  /**
   * For a process of a replica, which needs a quorum of the sequencers for as long as it runs.
   *
   * @param self the replica whose sequencer is in this process, and counts with no call; or 0
   */
  public static BoardWatch ofSequencers(Manifest manifest, Network network, int self) {
    List<Endpoint> sequencers =
        manifest.definition().replicas().stream()
            .map(replica -> new Endpoint(replica.sequencer(), Pin.of(replica.pin())))
            .toList();
    return new BoardWatch(manifest, network, self, Set.of(), (r, _) -> sequencers.get(r - 1));
  }

  /** For an authority, which can neither post a ballot nor sign the close without a quorum. */
  public static BoardWatch ofElection(Manifest manifest, Network network) {
    Supplier<AddressBook> books = Directory.books(network, manifest.definition());
    return new BoardWatch(manifest, network, 0, OUT, (r, turn) -> books.get().publicPort(r, turn));
  }

  private void ask(int replica, long turn) {
    if (closed) {
      return;
    }
    Endpoint asked = place.of(replica, turn);
    Futures.then(
        network.send(asked, Request.get("/health"), TIMEOUT),
        (response, _) -> {
          String named = response == null ? null : electionServed(response);
          Health.State said = response == null ? null : stateOf(response);
          if (named == null
              && response != null
              && !Health.of(response).ready()
              && Health.of(response)
                  .readyBut(
                      Fault.Kind.CANNOT_CALL, Fault.Kind.INCOMPLETE, Fault.Kind.CATCHING_UP)) {
            votes.put(asked, new Vote(System.nanoTime(), replica));
          } else {
            votes.remove(asked);
          }
          if (named != null) {
            answers.put(replica, new Answer(System.nanoTime(), named, said == Health.State.READY));
          } else if (said != null && uncounted.contains(said)) {
            // A worker is asked until it fails, so this replaces that same worker's last answer.
            answers.remove(replica);
          }
          logChange();
          network.after(
              named == null ? WHILE_MISSING : EVERY,
              () -> ask(replica, named == null ? turn + 1 : turn));
        });
  }

  /** Null if the answer counts for nothing. Another election's always counts against it. */
  private @Nullable String electionServed(Response health) {
    String named = health.headers().get(Routes.ELECTION_HEADER);
    return election.equals(named) && uncounted.contains(stateOf(health)) ? null : named;
  }

  /** A damaged disk or a bad certificate leaves a replica in the quorum only if it was in it. */
  private static Health.State stateOf(Response response) {
    Health said = Health.of(response);
    return OUT.stream().filter(said::has).findFirst().orElse(said.state());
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
    long astray = fresh.stream().filter(answer -> !answer.election.equals(election)).count();
    long reached = fresh.size() - astray + (self == 0 ? 0 : 1);
    // Replicas that only vote are of use while an honest one takes ballots.
    if (fresh.stream().filter(a -> a.ready && a.election.equals(election)).count()
        > definition.faults()) {
      reached +=
          votes.values().stream()
              .filter(vote -> onlyVotes(vote, now))
              .map(Vote::replica)
              .distinct()
              .count();
    }
    if (astray > definition.faults()) {
      return Health.of(
          Fault.Kind.WRONG_ELECTION,
          "%d replicas serve another election than %s. Check its --election folder."
              .formatted(astray, election));
    }
    return reached < definition.quorum()
        ? Health.cutOff(
            "it reaches %d replicas%s%s, and a quorum is %d"
                .formatted(
                    reached,
                    uncounted.isEmpty() ? "" : " that can serve",
                    self == 0 ? "" : ", its own included",
                    definition.quorum()))
        : Health.READY;
  }

  private boolean onlyVotes(Vote vote, long now) {
    Answer other = answers.get(vote.replica);
    return now - vote.at < SILENCE.toNanos()
        && (other == null || now - other.at >= SILENCE.toNanos());
  }

  @Override
  public void close() {
    closed = true;
  }
}
