package org.quorate.drill.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Handler;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** Makes all that a node sends late, requests and replies alike. */
record Delay(Network timers, Supplier<Duration> late) implements Meddler {
  @Override
  public CompletableFuture<Response> incoming(Request request, Handler honest) {
    return honest.handle(request).thenCompose(reply -> pause(late.get()).thenApply(_ -> reply));
  }

  @Override
  public CompletableFuture<Response> outgoing(
      Endpoint to, Request request, Duration timeout, Network wire) {
    Duration by = late.get();
    Duration left = timeout.minus(by);
    return left.isPositive()
        ? pause(by).thenCompose(_ -> wire.send(to, request, left))
        : Meddler.lost(wire, timeout);
  }

  private CompletableFuture<Boolean> pause(Duration length) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    timers.after(length, () -> over.complete(true));
    return over;
  }
}
