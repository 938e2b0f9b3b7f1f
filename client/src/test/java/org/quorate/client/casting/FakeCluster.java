package org.quorate.client.casting;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.MaskReply;

/** A network with honest nodes behind it, any of whose replies a test can replace. */
public final class FakeCluster implements Network {

  /** A request to an authority or a replica, numbered from 1. */
  public record Call(boolean toAuthority, int node, Endpoint to, Request request) {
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

  /** How long a server takes over her first request, by which she judges its later replies. */
  volatile Duration helloTakes = Duration.ZERO;

  /** Whom each authority finds silent. */
  volatile IntFunction<List<Integer>> reports = _ -> List.of();

  /** What each authority hands out in place of an honest mask. */
  volatile BiFunction<Integer, MaskReply, MaskReply> masks = (_, honest) -> honest;

  private final CompletableFuture<Response> forGood = new CompletableFuture<>();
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

  /** A reply that neither comes nor times out, so that a voter who waits for it hangs. */
  CompletableFuture<Response> silentForGood() {
    return forGood;
  }

  /** The pass that an authority gives a member. */
  byte[] pass(int authority, int member) {
    return authorities.get(authority - 1).pass(member);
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
  @SuppressWarnings("UndefinedEquals") // Futures are told apart by identity.
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    Call call = new Call(to.address().charAt(0) == 'a', to.address().charAt(1) - '0', to, request);
    calls.add(call);
    Supplier<Response> honest =
        () ->
            call.toAuthority()
                ? authorities.get(call.node() - 1).handle(request)
                : board.handle(request);
    CompletableFuture<Response> reply = new CompletableFuture<>();
    Cancel timer = after(timeout, () -> reply.completeExceptionally(new TimeoutException()));
    var _ =
        CompletableFuture.completedFuture(call)
            .thenComposeAsync(
                _ -> {
                  CompletableFuture<Response> answer = conduct.answer(call, honest);
                  if (answer.equals(forGood)) {
                    timer.cancel();
                  }
                  return answer;
                },
                Thread::startVirtualThread)
            .whenComplete(
                (response, failure) -> {
                  timer.cancel();
                  var _ =
                      failure == null
                          ? reply.complete(response)
                          : reply.completeExceptionally(failure);
                });
    return reply;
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
