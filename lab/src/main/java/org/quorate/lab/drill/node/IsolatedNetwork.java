package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.quorate.base.Futures;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Heartbeats;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** A network that, while cut, silently loses all requests and replies, those under way included. */
record IsolatedNetwork(Network wire, BooleanSupplier cut) implements Network {
  @Override
  public Listener listen(ListenOptions options, Handler node) {
    return wire.listen(
        options,
        request ->
            cut.getAsBoolean()
                ? Meddler.silence()
                : node.handle(mutedWhileCut(request))
                    .thenCompose(reply -> cut.getAsBoolean() ? Meddler.silence() : reply.now()));
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    if (cut.getAsBoolean()) {
      return Meddler.lost(wire, request, timeout);
    }
    long due = System.nanoTime() + timeout.toNanos();
    CompletableFuture<Response> sent = wire.send(to, mutedWhileCut(request), timeout);
    return Futures.linked(
        sent,
        sent.thenCompose(
            reply ->
                cut.getAsBoolean()
                    ? Meddler.lost(
                        wire, request, Duration.ofNanos(Math.max(0, due - System.nanoTime())))
                    : reply.now()));
  }

  private Request mutedWhileCut(Request request) {
    if (!request.hold().hearsBeats()) {
      return request;
    }
    Heartbeats muted =
        new Heartbeats(
            beat -> {
              if (!cut.getAsBoolean()) {
                request.hold().beat(beat);
              }
            });
    request.hold().onLeave(muted::leave);
    return request.withHold(muted);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    if (!cut.getAsBoolean()) {
      wire.tell(to, request);
    }
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    return wire.after(delay, task);
  }

  @Override
  public void close() {
    wire.close();
  }
}
