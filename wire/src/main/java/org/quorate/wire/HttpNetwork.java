package org.quorate.wire;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.internal.VertxInternal;
import java.nio.channels.AsynchronousCloseException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The real network: HTTP/2 over pinned TLS, with one connection per event loop and server. */
public final class HttpNetwork implements Network {
  private final Vertx vertx;
  private final List<Context> loops;
  private final List<Context> publicLoops;
  private final @Nullable TlsIdentity identity;
  private final Map<Pin, HttpClientAgent> clients = new ConcurrentHashMap<>();
  private final AtomicInteger views = new AtomicInteger();
  private final Links shared;

  private HttpNetwork(@Nullable TlsIdentity identity, int threads) {
    this.identity = identity;
    int apart = identity == null ? 0 : threads;
    this.vertx =
        Vertx.vertx(
            new VertxOptions()
                .setEventLoopPoolSize(threads + apart)
                .setWorkerPoolSize(2)
                .setInternalBlockingPoolSize(2)
                .setMaxEventLoopExecuteTime(Duration.ofMinutes(1).toNanos())
                .setFileSystemOptions(
                    new FileSystemOptions()
                        .setClassPathResolvingEnabled(false)
                        .setFileCachingEnabled(false)));
    vertx.exceptionHandler(HttpNetwork::logUnhandled);
    List<Context> all =
        Stream.<Context>generate(((VertxInternal) vertx)::createEventLoopContext)
            .limit((long) threads + apart)
            .toList();
    this.loops = all.subList(0, threads);
    this.publicLoops = all.subList(apart, all.size());
    this.shared = new Links(loops);
  }

  /** A reader who leaves in the middle of a file closes it under a read, and that is no fault. */
  private static void logUnhandled(Throwable failure) {
    if (!(failure instanceof AsynchronousCloseException)) {
      LoggerFactory.getLogger(HttpNetwork.class).error("a network task failed", failure);
    }
  }

  /** For a client, which presents no key. */
  public static HttpNetwork client(int threads) {
    return new HttpNetwork(null, threads);
  }

  /**
   * For a node, which presents its key to the peers that ask for one. Its public ports get this
   * many threads again, so that a crowd there cannot hold up its peers.
   */
  public static HttpNetwork node(TlsIdentity identity, int threads) {
    return new HttpNetwork(identity, threads);
  }

  /** A view that shares threads but no connection. Closing it closes only its own connections. */
  public Network withOwnConnections() {
    return new Links(List.of(loops.get(Math.floorMod(views.getAndIncrement(), loops.size()))));
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    return HttpListener.bind(
        vertx, options.peers() == null ? publicLoops : loops, options, handler);
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    return shared.send(to, request, timeout);
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    return shared.after(delay, task);
  }

  @Override
  public void close() {
    Future<Void> closed = vertx.close();
    if (!Context.isOnEventLoopThread()) {
      closed
          .toCompletionStage()
          .toCompletableFuture()
          .completeOnTimeout(null, 5, TimeUnit.SECONDS)
          .join();
    }
  }

  private record Lane(Context loop, Map<Endpoint, Link> links) {}

  private final class Links implements Network {
    private final List<Lane> lanes;

    Links(List<Context> contexts) {
      lanes = contexts.stream().map(loop -> new Lane(loop, new ConcurrentHashMap<>())).toList();
    }

    /** The caller's own loop if it is on one, which saves a hand-over; else one by server. */
    private Lane lane(int spread) {
      Context current = Vertx.currentContext();
      for (Lane lane : lanes) {
        if (lane.loop().equals(current)) {
          return lane;
        }
      }
      return lanes.get(Math.floorMod(spread + Thread.currentThread().threadId(), lanes.size()));
    }

    @Override
    public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
      try {
        Lane lane = lane(to.address().hashCode());
        Link link = lane.links().computeIfAbsent(to, _ -> new Link(lane.loop(), client(to), to));
        return link.send(request, timeout);
      } catch (RejectedExecutionException | IllegalStateException e) {
        return CompletableFuture.failedFuture(new Unreachable("the network is closed", false));
      }
    }

    private HttpClientAgent client(Endpoint to) {
      return clients.computeIfAbsent(to.pin(), pin -> Link.client(vertx, pin, identity));
    }

    @Override
    public Cancel after(Duration delay, Runnable task) {
      return Timers.after(lane(0).loop(), delay, task);
    }

    @Override
    public Listener listen(ListenOptions options, Handler handler) {
      return HttpNetwork.this.listen(options, handler);
    }

    @Override
    public void close() {
      lanes.forEach(lane -> lane.links().values().forEach(Link::close));
    }
  }
}
