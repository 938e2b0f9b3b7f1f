package org.quorate.drill.judge;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.drill.LoadClock;
import org.quorate.group.SigningKey;
import org.quorate.protocol.Close;
import org.quorate.protocol.Manifest;
import org.quorate.reader.Endpoints;
import org.quorate.reader.Outcome;
import org.quorate.tlog.Receipt;
import org.quorate.wire.Futures;
import org.quorate.wire.Network;
import org.quorate.wire.Request;

/** Closes the election by the officer's order, and times the tally. */
final class Officer {
  private static final Duration POST_TIMEOUT = Duration.ofSeconds(2);
  private static final long NEXT_REPLICA_MS = 150;

  /** Also the precision of the time from close to tally. */
  private static final long RESULT_POLL_MS = 50;

  private final Manifest manifest;
  private final byte[] order;
  private final Network network;
  private final LoadClock clock;
  private final CompletableFuture<Integer> talliedMs = new CompletableFuture<>();
  private volatile int orderedMs = Integer.MAX_VALUE;

  Officer(Manifest manifest, SigningKey key, Network network, LoadClock clock) {
    this.manifest = manifest;
    this.order = Close.ordered(manifest, key).encode(manifest);
    this.network = network;
    this.clock = clock;
  }

  /** Posts the order until it is on the board, and then asks until there is a tally. */
  void closeAndAwaitTally(Consumer<String> say) throws InterruptedException {
    orderedMs = clock.millis();
    CountDownLatch closed = new CountDownLatch(1);
    int replicas = manifest.definition().replicas().size();
    int tries = 0;
    do {
      var worker = Endpoints.worker(manifest.definition(), tries % replicas + 1, tries / replicas);
      var _ =
          network
              .send(worker, Request.post("/close", order), POST_TIMEOUT)
              .thenApply(reply -> Receipt.verify(reply.body(), order, manifest.policy()))
              .thenRun(closed::countDown);
      tries++;
    } while (!closed.await(NEXT_REPLICA_MS, TimeUnit.MILLISECONDS));
    say.accept("closed");
    Probe probe = new Probe(manifest, network);
    while (!talliedMs.isDone()) {
      for (var question : probe.askResults().values()) {
        Futures.then(
            question,
            (answer, _) -> {
              if (answer != null && answer.map(Outcome::yes).isPresent()) {
                talliedMs.complete(clock.millis());
              }
            });
      }
      Thread.sleep(RESULT_POLL_MS);
    }
    say.accept("the tally is published");
  }

  /** When the order was first sent; the largest int before that. */
  int orderedMs() {
    return orderedMs;
  }

  @Nullable Double closeToTallyS() {
    return talliedMs.isDone() ? (talliedMs.join() - orderedMs) / 1000.0 : null;
  }
}
