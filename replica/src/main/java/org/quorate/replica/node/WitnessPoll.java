package org.quorate.replica.node;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.quorate.base.Futures;
import org.quorate.client.addresses.Directory;
import org.quorate.client.addresses.Endpoints;
import org.quorate.client.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;
import org.quorate.replica.sequencer.Witnesses;
import org.quorate.replica.worker.HeadSurvey;

/**
 * Asks every counter and worker for its saved head, for a sequencer that has just started. It waits
 * until each has answered, has refused the connection or has had its time. Those that gave no
 * answer are asked again, and those that a notice adds are asked too, until something new is
 * logged. A board that had gone back has forked by then, and no answer could prevent that.
 */
final class WitnessPoll implements AutoCloseable {
  static final String PATH = "/" + SavedRecord.CHECKPOINT;

  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Every answer of a witness may be late, so a question outlives the wait and the next ones. */
  private static final Duration LATEST_ANSWER = Duration.ofSeconds(30);

  private static final Duration RETRY = Duration.ofMillis(500);

  private final Manifest manifest;
  private final Directory network;
  private final Map<Endpoint, Handler> local;
  private final Witnesses witnesses;
  private final BooleanSupplier underWay;
  private final Set<Endpoint> asked = new HashSet<>();
  private final Set<Endpoint> awaited = new HashSet<>();
  private final Set<Endpoint> heard = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;

  /** {@code local} has this process's own peer ports, which it need not dial. */
  WitnessPoll(
      Manifest manifest,
      Directory network,
      Map<Endpoint, Handler> local,
      Witnesses witnesses,
      BooleanSupplier underWay) {
    this.manifest = manifest;
    this.network = network;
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
    Map<Endpoint, String> all = new LinkedHashMap<>();
    for (int j = 1; j <= definition.authorities().size(); j++) {
      all.put(Endpoints.counter(definition, j), "authority-" + j);
    }
    for (int r = 1; r <= definition.replicas().size(); r++) {
      // A crowd of members cannot keep it from a peer port.
      for (Endpoint worker : network.book().peerPorts(r)) {
        all.put(worker, "replica-" + r);
      }
    }
    synchronized (this) {
      all.keySet().removeAll(asked);
      asked.addAll(all.keySet());
      awaited.addAll(all.keySet());
    }
    all.forEach(this::ask);
  }

  private synchronized void stopAwaiting(Endpoint process) {
    if (awaited.remove(process) && awaited.isEmpty()) {
      witnesses.stopWaiting();
    }
  }

  private void ask(Endpoint process, String node) {
    if (closed || underWay.getAsBoolean() || heard.contains(process)) {
      return;
    }
    Request request = Request.get(PATH);
    Handler here = local.get(process);
    var sent = here == null ? network.send(process, request, LATEST_ANSWER) : here.handle(request);
    CompletableFuture<Void> over = new CompletableFuture<>();
    network.after(PATIENCE, () -> over.complete(null));
    Futures.then(
        over,
        (_, _) -> {
          if (!closed && !heard.contains(process)) {
            network.after(RETRY, () -> ask(process, node));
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
            stopAwaiting(process);
          }
          if (answered) {
            heard.add(process);
          }
          over.complete(null);
        });
  }

  /** Whether the reply is a certified head, or says that the process has saved none. */
  private boolean take(String node, Response reply) {
    if (reply.status() != 200) {
      return reply.status() == 404;
    }
    try {
      witnesses.show(node, manifest.policy().verify(reply.body()).head());
      return true;
    } catch (IllegalArgumentException notCertified) {
      return false;
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
