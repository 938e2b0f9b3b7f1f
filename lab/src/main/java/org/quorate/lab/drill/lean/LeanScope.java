package org.quorate.lab.drill.lean;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.quorate.base.Futures;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** One voter's own connections, all on one loop. Beats do not prolong a request's time-out. */
public final class LeanScope implements Network {
  final LeanNetwork network;
  final Loop loop;
  final long roundTripNanos;

  private final List<LeanConnection> open = new ArrayList<>(1);

  /** Those that take new requests. */
  private final Map<Endpoint, LeanConnection> current = new HashMap<>(2);

  private final AtomicInteger made = new AtomicInteger();
  private volatile boolean closed;

  LeanScope(LeanNetwork network, Loop loop, Duration roundTrip) {
    this.network = network;
    this.loop = loop;
    roundTripNanos = roundTrip.toNanos();
  }

  /** How many connections it has begun, those that failed included. */
  public int connectionsMade() {
    return made.get();
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    LeanCall call = new LeanCall(request);
    loop.execute(() -> start(to, call, timeout));
    return call.result;
  }

  private void start(Endpoint to, LeanCall call, Duration timeout) {
    CompletableFuture<Response> result = call.result;
    Cancel timer =
        after(
            timeout, () -> result.completeExceptionally(new Unreachable(to + ": no answer", true)));
    call.request
        .hold()
        .onLeave(() -> result.completeExceptionally(new Unreachable("it was cancelled", false)));
    Futures.then(
        result,
        (_, failure) -> {
          timer.cancel();
          if (failure != null) {
            loop.execute(() -> drop(call));
          }
        });
    if (!result.isDone()) {
      dispatch(to, call);
    }
  }

  private static void drop(LeanCall call) {
    if (call.connection != null) {
      call.connection.drop(call);
    }
  }

  void dispatch(Endpoint to, LeanCall call) {
    if (closed) {
      call.result.completeExceptionally(new Unreachable("the network is closed", false));
      return;
    }
    LeanConnection connection = current.get(to);
    if (connection == null) {
      made.incrementAndGet();
      connection = new LeanConnection(this, to, call.request.entrance());
      current.put(to, connection);
      open.add(connection);
    }
    connection.send(call);
  }

  void retire(LeanConnection connection) {
    current.remove(connection.to, connection);
  }

  void forget(LeanConnection connection) {
    retire(connection);
    open.remove(connection);
  }

  boolean isClosed() {
    return closed;
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    return loop.after(delay.toNanos(), task);
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    throw new UnsupportedOperationException("a voter does not listen");
  }

  @Override
  public void close() {
    closed = true;
    loop.execute(() -> List.copyOf(open).forEach(LeanConnection::hangUp));
  }
}
