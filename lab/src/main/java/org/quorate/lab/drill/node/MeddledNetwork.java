package org.quorate.lab.drill.node;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** A network whose traffic goes through a meddler while that is switched on. */
record MeddledNetwork(Network wire, Meddler meddler, BooleanSupplier on) implements Network {
  @Override
  public Listener listen(ListenOptions options, Handler honest) {
    return wire.listen(
        options,
        request -> on.getAsBoolean() ? meddler.incoming(request, honest) : honest.handle(request));
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    return on.getAsBoolean()
        ? meddler.outgoing(to, request, timeout, wire)
        : wire.send(to, request, timeout);
  }

  @Override
  public void tell(Endpoint to, Request request) {
    if (on.getAsBoolean()) {
      Network.super.tell(to, request);
    } else {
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
