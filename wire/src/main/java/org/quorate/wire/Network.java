package org.quorate.wire;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** All the sockets and timers that a node or client uses. Safe to call from any thread. */
public interface Network extends AutoCloseable {
  /** Blocks until the socket is bound; throws IllegalStateException if it cannot be. */
  Listener listen(ListenOptions options, Handler handler);

  /**
   * Completes with a response of any status, or fails with {@link Unreachable} no later than the
   * time-out. After a failure the request may or may not have been handled. It is never resent.
   */
  CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout);

  /** Runs a short task on an event loop, once. */
  Cancel after(Duration delay, Runnable task);

  @Override
  void close();
}
