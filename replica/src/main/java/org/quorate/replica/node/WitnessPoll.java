package org.quorate.replica.node;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.Witnesses;
import org.quorate.replica.worker.HeadSurvey;
import org.quorate.replica.worker.PeerPorts;
import org.quorate.replica.worker.SequencerPaths;
import org.quorate.tlog.SignedHead;

/**
 * Asks every process of the authorities and every worker for its saved head, for a sequencer that
 * has just started, and the other sequencers for any that they have heard and lack. {@link
 * Witnesses} decides how many authorities must answer. Any other process may remember more still,
 * so each gets a short time too, and is asked again until something new is logged. A board that had
 * gone back has forked by then, and no answer could prevent that.
 */
public final class WitnessPoll implements AutoCloseable {
  public static final String PATH = "/" + SavedRecord.CHECKPOINT;

  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Every answer of a witness may be late, so a question outlives the wait and the next ones. */
  private static final Duration LATEST_ANSWER = Duration.ofSeconds(30);

  private static final Duration RETRY = Duration.ofMillis(500);

  /** A header of a head that is passed on. */
  private static final String WITNESS = "witness";

  /**
   * One process may be both a worker and a sequencer.
   *
   * @param authority its number, or 0 for a replica
   */
  private record Question(Endpoint process, String path, int authority) {}

  private final Manifest manifest;
  private final Directory network;
  private final PeerPorts peers;
  private final Map<Endpoint, Handler> local;
  private final Witnesses witnesses;
  private final BooleanSupplier underWay;
  private final Set<Question> asked = new HashSet<>();
  private final Set<Question> awaited = new HashSet<>();
  private final Set<Question> heard = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** {@code local} has this process's own peer ports, which it need not dial. */
  WitnessPoll(
      Manifest manifest,
      Directory network,
      PeerPorts peers,
      Map<Endpoint, Handler> local,
      Witnesses witnesses,
      BooleanSupplier underWay) {
    this.manifest = manifest;
    this.network = network;
    this.peers = peers;
    this.local = local;
    this.witnesses = witnesses;
    this.underWay = underWay;
  }

  void start() {
    watchBook();
    network.after(PATIENCE, witnesses::stopWaiting);
  }

  /** An old folder lacks the later notices, and any node may bring them. */
  private void watchBook() {
    if (!closed && !underWay.getAsBoolean()) {
      askTheUnasked();
      network.after(RETRY, this::watchBook);
    }
  }

  private void askTheUnasked() {
    Definition definition = manifest.definition();
    Map<Question, String> all = new LinkedHashMap<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      all.put(new Question(Endpoints.counter(definition, j), PATH, j), "authority-" + j);
      for (Endpoint server : network.book().servers(j)) {
        all.put(new Question(server, PATH, j), "authority-" + j);
      }
    }
    for (int r = 1; r <= definition.replicas().size(); r++) {
      // A crowd of members cannot keep it from a peer port.
      for (Endpoint worker : network.book().peerPorts(r)) {
        all.put(new Question(worker, PATH, 0), "replica-" + r);
      }
      if (r != peers.self()) {
        String path = new SequencerPaths(manifest).of(SequencerPaths.WITNESSED);
        all.put(new Question(peers.sequencer(r), path, 0), "replica-" + r);
      }
    }
    synchronized (this) {
      all.keySet().removeAll(asked);
      asked.addAll(all.keySet());
      awaited.addAll(all.keySet());
    }
    all.forEach(this::ask);
  }

  private synchronized void stopAwaiting(Question question) {
    if (awaited.remove(question) && awaited.isEmpty()) {
      witnesses.stopWaiting();
    }
  }

  private void ask(Question question, String node) {
    if (closed || underWay.getAsBoolean() || heard.contains(question)) {
      return;
    }
    Endpoint process = question.process();
    Request request = Request.get(question.path());
    Handler here = local.get(process);
    var sent = here == null ? network.send(process, request, LATEST_ANSWER) : here.handle(request);
    CompletableFuture<Void> over = new CompletableFuture<>();
    network.after(PATIENCE, () -> over.complete(null));
    Futures.then(
        over,
        (_, _) -> {
          if (!closed && !heard.contains(question)) {
            network.after(RETRY, () -> ask(question, node));
          }
        });
    Futures.then(
        sent,
        (reply, _) -> {
          boolean answered =
              reply != null
                  && take(node, reply)
                  && !Directory.lacksNotices(network, process, reply);
          if (answered || HeadSurvey.wasRefused(sent)) {
            // Its answer may have added workers, which must be awaited first.
            askTheUnasked();
            stopAwaiting(question);
          }
          if (answered) {
            heard.add(question);
            if (question.authority() > 0 && hasAnswered(question.authority())) {
              witnesses.heardAuthority(question.authority());
            }
          }
          over.complete(null);
        });
  }

  /**
   * A server that was down remembers nothing, so it cannot speak for one that gave masks meanwhile.
   */
  private boolean hasAnswered(int authority) {
    Predicate<Endpoint> answered =
        process -> heard.contains(new Question(process, PATH, authority));
    return answered.test(Endpoints.counter(manifest.definition(), authority))
        || network.book().servers(authority).stream().allMatch(answered);
  }

  /** Whether the reply is a certified head, or says that the process has saved none. */
  private boolean take(String answerer, Response reply) {
    if (reply.status() != 200) {
      return reply.status() == 404;
    }
    String witness = reply.headers().getOrDefault(WITNESS, "");
    String node =
        witness.matches("(authority|replica)-[0-9]{1,2}")
            ? "%s, as %s says,".formatted(witness, answerer)
            : answerer;
    try {
      SignedHead head = manifest.policy().verify(reply.body());
      witnesses.show(node, head.head(), head.note());
      return true;
    } catch (IllegalArgumentException notCertified) {
      return false;
    }
  }

  /** A sequencer's answer to another's poll. It names the first witness alone. */
  static Response passOn(Optional<Witnesses.Saved> kept) {
    return kept.map(
            one -> Response.ok(one.note()).withHeader(WITNESS, one.node().split(",", -1)[0]))
        .orElseGet(() -> Response.text(404, "it lacks no witness's head"));
  }

  @Override
  public void close() {
    closed = true;
  }
}
