package org.quorate.authority;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.quorate.base.Tasks;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** A network without sockets, on which a test can put any handler at any address. */
public final class MemoryNetwork implements Network {
  /** Takes requests, and neither answers nor times out. */
  public static final Handler STALLED = _ -> new CompletableFuture<>();

  /** Requests that a handler is still working on. */
  public final AtomicInteger unanswered = new AtomicInteger();

  public final Map<String, Handler> handlers = new ConcurrentHashMap<>();
  private final ScheduledThreadPoolExecutor timers =
      new ScheduledThreadPoolExecutor(1, new ThreadPoolExecutor.DiscardPolicy());

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    handlers.put(options.address(), handler);
    return new Listener() {
      @Override
      public int port() {
        return 0;
      }

      @Override
      public void close() {
        handlers.remove(options.address());
      }
    };
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    Handler handler = handlers.get(to.address());
    if (handler == null) {
      return CompletableFuture.failedFuture(new IOException("nothing listens at " + to));
    }
    CompletableFuture<Response> reply = handler.handle(request);
    if (handler.equals(STALLED)) {
      return reply;
    }
    unanswered.incrementAndGet();
    return reply
        .whenComplete((_, _) -> unanswered.decrementAndGet())
        .thenCompose(response -> taken(request, response))
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** As on the real network, an answer that is longer than its request allows is none. */
  public static CompletableFuture<Response> taken(Request request, Response response) {
    return response.body().length <= request.longestAnswer()
        ? response.now()
        : CompletableFuture.failedFuture(new Unreachable("its answer is too long", false));
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    // As on the real network, a delay of over 292 years does not overflow.
    long nanos = TimeUnit.NANOSECONDS.convert(delay);
    var timer = timers.schedule(() -> Tasks.runEach(List.of(task)), nanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public void close() {
    timers.shutdownNow();
  }
}
