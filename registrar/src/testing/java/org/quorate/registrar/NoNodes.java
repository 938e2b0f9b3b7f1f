package org.quorate.registrar;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** A network on which every node is down. */
public final class NoNodes implements Network {
  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    return CompletableFuture.failedFuture(Unreachable.refusal("it is stopped"));
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    var timer =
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
