package org.quorate.reader;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.quorate.protocol.Definition;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Futures;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/**
 * Finds out whether a quorum of ready replicas is past some time at one and the same moment.
 * Answers gathered over time would not do: clocks that are each wrong in turn would add up.
 *
 * <p>A replica says for how long its clock has been past the time. It counts if that reaches back
 * to when the poll began.
 */
public final class BoardClocks {
  /** Followed by a time in milliseconds. The answer is a number of milliseconds, or 425. */
  public static final String PATH = "/passed/";

  /** How far back a replica remembers its clock, and so the longest that a poll may take. */
  public static final Duration MEMORY = Duration.ofSeconds(3);

  /** As {@link Network#send}. */
  public interface Sender {
    CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout);
  }

  private final Definition definition;
  private final Sender network;
  private boolean polling;
  private volatile Instant passed = Instant.MIN;

  public BoardClocks(Definition definition, Sender network) {
    this.definition = definition;
    this.network = network;
  }

  /** Whether a poll has shown this time, or a later one, to be past. */
  public boolean hasPassed(Instant time) {
    return !passed.isBefore(time);
  }

  /** Begins a poll, unless one is running or the answer is known. It does not wait. */
  public synchronized void poll(Instant time) {
    if (polling || hasPassed(time)) {
      return;
    }
    polling = true;
    CompletableFuture<Boolean> quorum = ask(time);
    Futures.then(quorum, (past, _) -> ended(time, Boolean.TRUE.equals(past)));
  }

  private synchronized void ended(Instant time, boolean past) {
    polling = false;
    if (past) {
      passed = time;
    }
  }

  private CompletableFuture<Boolean> ask(Instant time) {
    long began = System.nanoTime();
    Set<Integer> past = ConcurrentHashMap.newKeySet();
    CompletableFuture<Boolean> quorum = new CompletableFuture<>();
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (int r = 1; r <= definition.replicas().size(); r++) {
      int replica = r;
      for (Endpoint worker : Endpoints.workers(definition, r)) {
        answers.add(
            network
                .send(worker, Request.get(PATH + time.toEpochMilli()), MEMORY)
                .thenAccept(
                    reply -> {
                      long took = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
                      if (reply.status() == 200
                          && Long.parseLong(reply.text().strip()) > took
                          && past.add(replica)
                          && past.size() >= definition.quorum()) {
                        quorum.complete(true);
                      }
                    }));
      }
    }
    Futures.then(
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new)),
        (_, _) -> quorum.complete(false));
    return quorum;
  }
}
