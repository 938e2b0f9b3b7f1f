package org.quorate.net;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Futures;

/** All the sockets and timers that a node or client uses. Safe to call from any thread. */
public interface Network extends AutoCloseable {
  /** Blocks until the socket is bound; throws IllegalStateException if it cannot be. */
  Listener listen(ListenOptions options, Handler handler);

  /**
   * Completes with a response of any status, or fails with {@link Unreachable} no later than the
   * time-out, which only the beats that its sender listens to can restart: see {@link Heartbeats}.
   * It also fails if the answer is longer than the request allows. Cancelling the future ends the
   * request. After a failure the request may or may not have been handled. It is resent only if the
   * server, closing an idle connection, says that it did not take it.
   */
  CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout);

  /**
   * Sends a request whose answer is not wanted, which costs much less. It may be lost, but messages
   * to one server keep their order. The receiver's handler sees it like any other. For nodes, since
   * a port takes them only from its peers.
   */
  default void tell(Endpoint to, Request request) {
    Futures.then(send(to, request, Duration.ofSeconds(3)), (_, _) -> {});
  }

  /** Runs a short task on an event loop, once. */
  Cancel after(Duration delay, Runnable task);

  @Override
  void close();
}
