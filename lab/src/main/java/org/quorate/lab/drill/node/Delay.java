package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Heartbeats;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Makes all that a node sends late, requests, beats and replies alike. */
record Delay(Network timers, Supplier<Duration> late) implements Meddler {
  @Override
  public CompletableFuture<Response> incoming(Request request, Handler honest) {
    Heartbeats slow =
        new Heartbeats(beat -> timers.after(late.get(), () -> request.hold().beat(beat)));
    request.hold().onLeave(slow::leave);
    return honest
        .handle(request.withHold(slow))
        .thenCompose(reply -> pause(late.get()).thenApply(_ -> reply));
  }

  @Override
  public CompletableFuture<Response> outgoing(
      Endpoint to, Request request, Duration timeout, Network wire) {
    Duration by = late.get();
    Duration left = timeout.minus(by);
    return left.isPositive()
        ? pause(by).thenCompose(_ -> wire.send(to, request, left))
        : Meddler.lost(wire, request, timeout);
  }

  private CompletableFuture<Boolean> pause(Duration length) {
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    timers.after(length, () -> over.complete(true));
    return over;
  }
}
