package org.quorate.operations;

import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Release;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** No sockets: an address gives its one reply to every request, or is down. */
public final class ScriptedNetwork implements Network {
  public final Map<String, Response> replies = new ConcurrentHashMap<>();

  /** Why an address with no reply cannot be reached. */
  volatile String failure = "refused";

  /** What every address says to some requests, in place of its one reply. */
  volatile Function<Request, Optional<Response>> script = _ -> Optional.empty();

  /** What every address that is up says to the probe at a path. */
  volatile Function<String, Response> probes = _ -> Response.text(503, "no quorum");

  /** The addresses whose replies name no release. */
  final Set<String> older = ConcurrentHashMap.newKeySet();

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    Response reply = script.apply(request).orElse(replies.get(to.address()));
    if (reply != null && !older.contains(to.address())) {
      reply = Release.stamp(reply);
    }
    return reply == null
        ? CompletableFuture.failedFuture(new Unreachable(failure, false))
        : (request.path().startsWith(BoardProbe.PATH) ? probes.apply(request.path()) : reply).now();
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
