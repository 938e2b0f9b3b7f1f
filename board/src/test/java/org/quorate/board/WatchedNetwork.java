package org.quorate.board;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.quorate.wire.Cancel;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Handler;
import org.quorate.wire.ListenOptions;
import org.quorate.wire.Listener;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;
import org.quorate.wire.Unreachable;

/** A node's network, which counts the entries that it spreads and can lose some destinations. */
record WatchedNetwork(Network wire, Predicate<Endpoint> unreachable, AtomicLong entriesSpread)
    implements Network {
  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    if (unreachable.test(to)) {
      return CompletableFuture.failedFuture(new Unreachable("cut off", true));
    }
    if (request.path().startsWith("/peer/1/spread")) {
      entriesSpread.addAndGet(Batch.decode(request.body()).entries().size());
    }
    return wire.send(to, request, timeout);
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    return wire.listen(options, handler);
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
