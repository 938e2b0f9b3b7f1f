package org.quorate.organiser;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.quorate.wire.Cancel;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Handler;
import org.quorate.wire.ListenOptions;
import org.quorate.wire.Listener;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;
import org.quorate.wire.Unreachable;

/** No sockets: an address gives its one reply to every request, or is down. */
final class ScriptedNetwork implements Network {
  final Map<String, Response> replies = new ConcurrentHashMap<>();

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    Response reply = replies.get(to.address());
    return reply == null
        ? CompletableFuture.failedFuture(new Unreachable("refused", false))
        : reply.now();
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    CompletableFuture<Void> timer =
        CompletableFuture.runAsync(
            task, CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS));
    return () -> timer.cancel(false);
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
