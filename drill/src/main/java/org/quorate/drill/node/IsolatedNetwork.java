package org.quorate.drill.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.quorate.wire.Cancel;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Handler;
import org.quorate.wire.ListenOptions;
import org.quorate.wire.Listener;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** A network that, while cut, silently loses all requests and replies, those under way included. */
record IsolatedNetwork(Network wire, BooleanSupplier cut) implements Network {
  @Override
  public Listener listen(ListenOptions options, Handler node) {
    return wire.listen(
        options,
        request ->
            cut.getAsBoolean()
                ? Meddler.silence()
                : node.handle(request)
                    .thenCompose(reply -> cut.getAsBoolean() ? Meddler.silence() : reply.now()));
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    if (cut.getAsBoolean()) {
      return Meddler.lost(wire, timeout);
    }
    long due = System.nanoTime() + timeout.toNanos();
    return wire.send(to, request, timeout)
        .thenCompose(
            reply ->
                cut.getAsBoolean()
                    ? Meddler.lost(wire, Duration.ofNanos(Math.max(0, due - System.nanoTime())))
                    : reply.now());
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
