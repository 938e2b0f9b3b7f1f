package org.quorate.lab.drill.judge;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.closing.ClosingOrder;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.group.SigningKey;
import org.quorate.lab.drill.LoadClock;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;

/** Closes the election by the officer's order, and times the tally. */
final class Officer {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  /** Also the precision of the time from close to tally. */
  private static final long RESULT_POLL_MS = 50;

  private final Manifest manifest;
  private final ClosingOrder order;
  private final Network network;
  private final LoadClock clock;
  private final CompletableFuture<Integer> talliedMs = new CompletableFuture<>();
  private final Map<String, Double> talliedS = new ConcurrentHashMap<>();
  private volatile int orderedMs = Integer.MAX_VALUE;

  Officer(Manifest manifest, SigningKey key, Network network, LoadClock clock) {
    this.manifest = manifest;
    this.order = new ClosingOrder(manifest, key, network);
    this.network = network;
    this.clock = clock;
  }

  /** Posts the order until it is on the board, and then asks until there is a tally. */
  void closeAndAwaitTally(Consumer<String> say) throws InterruptedException {
    orderedMs = clock.millis();
    while (!isClosed(say)) {
      Thread.sleep(RESULT_POLL_MS);
    }
    say.accept("closed");
    awaitTally(say);
  }

  /** Orders nothing, and takes the deadline as the moment from which the election may close. */
  void expectDeadline(double deadlineS) {
    orderedMs = (int) (deadlineS * 1000) - 1;
  }

  void awaitDeadlineAndTally(double deadlineS, Consumer<String> say) throws InterruptedException {
    clock.sleepUntil(deadlineS);
    say.accept("the deadline has come");
    awaitTally(say);
  }

  /** Asks each counter until it has the tally, or until this thread is interrupted. */
  private void awaitTally(Consumer<String> say) throws InterruptedException {
    Probe probe = new Probe(manifest, network);
    while (talliedS.size() < manifest.definition().authorities().size()) {
      probe
          .askResults()
          .forEach(
              (j, question) ->
                  Futures.then(
                      question,
                      (answer, _) -> {
                        if (answer != null && answer.map(Outcome::yes).isPresent()) {
                          talliedS.putIfAbsent("counter " + j, clock.seconds());
                          if (talliedMs.complete(clock.millis())) {
                            say.accept("the tally is published");
                          }
                        }
                      }));
      Thread.sleep(RESULT_POLL_MS);
    }
  }

  /** When each counter was first seen to publish the tally. */
  Map<String, Double> talliedS() {
    return Map.copyOf(talliedS);
  }

  private boolean isClosed(Consumer<String> say) {
    try {
      order.post(PATIENCE);
      return true;
    } catch (IOException e) {
      say.accept("not closed yet: " + e.getMessage());
      return false;
    }
  }

  /** When the order was first sent; the largest int before that. */
  int orderedMs() {
    return orderedMs;
  }

  @Nullable Double closeToTallyS() {
    return talliedMs.isDone() ? (talliedMs.join() - orderedMs) / 1000.0 : null;
  }
}
