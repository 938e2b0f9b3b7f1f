package org.quorate.voter;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.protocol.MaskReply;
import org.quorate.wire.Cancel;
import org.quorate.wire.Endpoint;
import org.quorate.wire.Handler;
import org.quorate.wire.ListenOptions;
import org.quorate.wire.Listener;
import org.quorate.wire.Network;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/** A network with honest nodes behind it, any of whose replies a test can replace. */
public final class FakeCluster implements Network {

  /** A request to an authority or a replica, numbered from 1. */
  public record Call(boolean toAuthority, int node, Request request) {
    public boolean is(String path) {
      return request.path().replaceFirst("^/ahead", "").startsWith(path);
    }
  }

  /** Answers a call. It may run {@code honest}, which has the honest node handle it. */
  @FunctionalInterface
  public interface Conduct {
    CompletableFuture<Response> answer(Call call, Supplier<Response> honest);
  }

  public static final Conduct HONEST = (_, honest) -> honest.get().now();

  public final FakeBoard board;
  public final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  public volatile Conduct conduct = HONEST;

  /** Whom each authority finds silent. */
  volatile IntFunction<List<Integer>> reports = _ -> List.of();

  /** What each authority hands out in place of an honest mask. */
  volatile BiFunction<Integer, MaskReply, MaskReply> masks = (_, honest) -> honest;

  private final List<FakeAuthority> authorities;

  public FakeCluster(TestElection election) {
    board = new FakeBoard(election);
    authorities =
        IntStream.rangeClosed(1, 7).mapToObj(j -> new FakeAuthority(election, this, j)).toList();
  }

  public static CompletableFuture<Response> dead() {
    return CompletableFuture.failedFuture(new IllegalStateException("connection refused"));
  }

  public static CompletableFuture<Response> silent() {
    return new CompletableFuture<>();
  }

  /** How many different ballots have been posted. */
  public long distinctBallots() {
    return calls.stream()
        .filter(call -> call.is("/ballots"))
        .map(call -> HexFormat.of().formatHex(call.request().body()))
        .distinct()
        .count();
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    Call call = new Call(to.address().charAt(0) == 'a', to.address().charAt(1) - '0', request);
    calls.add(call);
    Supplier<Response> honest =
        () ->
            call.toAuthority()
                ? authorities.get(call.node() - 1).handle(request)
                : board.handle(request);
    return CompletableFuture.completedFuture(call)
        .thenComposeAsync(_ -> conduct.answer(call, honest), Thread::startVirtualThread)
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    var timer =
        CompletableFuture.runAsync(
            task, CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS));
    return () -> timer.cancel(false);
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    throw new UnsupportedOperationException("clients do not listen");
  }

  @Override
  public void close() {}
}
