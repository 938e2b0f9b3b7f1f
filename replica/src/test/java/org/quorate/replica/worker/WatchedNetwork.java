package org.quorate.replica.worker;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** A node's network, which counts the entries that it spreads, and can be cut or made slow. */
final class WatchedNetwork implements Network {
  /** A delay with which nothing leaves at all. */
  static final long SILENT = -1;

  /** How late everything is that this node sends. */
  volatile long lateMs;

  /** Requests that fail, whomever they are for. */
  volatile Predicate<Request> lost = _ -> false;

  private final Network wire;
  private final Predicate<Endpoint> unreachable;
  private final AtomicLong entriesSpread;

  WatchedNetwork(Network wire, Predicate<Endpoint> unreachable, AtomicLong entriesSpread) {
    this.wire = wire;
    this.unreachable = unreachable;
    this.entriesSpread = entriesSpread;
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    if (unreachable.test(to) || lost.test(request)) {
      return CompletableFuture.failedFuture(new Unreachable("cut off", true));
    }
    if (Set.of(PeerProtocol.VERIFY, PeerProtocol.STORE).contains(request.path())) {
      entriesSpread.addAndGet(Batch.decode(request.body()).entries().size());
    }
    return lateMs == 0
        ? wire.send(to, request, timeout)
        : late(() -> wire.send(to, request, timeout))
            .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionallyCompose(
                failure ->
                    CompletableFuture.failedFuture(
                        failure instanceof TimeoutException
                            ? new Unreachable("late", false)
                            : failure));
  }

  @Override
  public void tell(Endpoint to, Request request) {
    long late = lost.test(request) ? SILENT : lateMs;
    if (late == 0 && !unreachable.test(to)) {
      wire.tell(to, request);
    } else if (late > 0 && !unreachable.test(to)) {
      wire.after(Duration.ofMillis(late), () -> wire.tell(to, request));
    }
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    return wire.listen(
        options,
        request ->
            lateMs == SILENT
                ? new CompletableFuture<>()
                : handler.handle(request).thenCompose(reply -> late(reply::now)));
  }

  private CompletableFuture<Response> late(Supplier<CompletableFuture<Response>> send) {
    long late = lateMs;
    if (late == 0) {
      return send.get();
    }
    CompletableFuture<Boolean> due = new CompletableFuture<>();
    if (late != SILENT) {
      wire.after(Duration.ofMillis(late), () -> due.complete(true));
    }
    return due.thenCompose(_ -> send.get());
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
