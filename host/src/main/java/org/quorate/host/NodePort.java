package org.quorate.host;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.health.ClosingState;
import org.quorate.election.BrowserAddress;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.SharedPort;
import org.quorate.protocol.lights.Light;

/**
 * One of a hosted node's addresses. It outlasts the node's runs, so that a member's request can
 * wake the vote, and wait here until the node is ready. Thread-safe.
 */
final class NodePort implements AutoCloseable {
  static final Response NOT_RUNNING =
      Response.busy(Duration.ofMillis(500), "this vote's node is not running just now");

  private static final Response IN_LINE =
      Response.busy(Duration.ofSeconds(2), "this vote sleeps, and waits for its turn to wake");

  private record Serving(ListenOptions options, Handler handler) {
    /** A request may have been read before the node's own limits were known. */
    CompletableFuture<Response> handle(Request request, boolean isFromNode) {
      int most =
          Math.max(options.maxBodyBytes(), options.longerBodies().getOrDefault(request.path(), 0));
      return !isFromNode && request.body().length > most
          ? Response.text(413, "the body is over " + most + " bytes").now()
          : handler.handle(request);
    }
  }

  private record Held(Request request, CompletableFuture<Response> answer) {}

  private final SharedPort.Guest guest;
  private final Set<Pin> nodes;
  private final Demand demand;
  private final BooleanSupplier canStart;
  private final int port;

  /** The transport bounds how many requests may await their answers. */
  private final List<Held> held = new ArrayList<>();

  private volatile @Nullable Serving serving;
  private volatile boolean isOpen;

  /**
   * @param nodes the keys of the vote's nodes, whose requests wake nothing
   * @param demand hears of each request that is not a machine's
   */
  NodePort(
      SharedPort shared,
      ListenOptions untilItListens,
      Set<Pin> nodes,
      Demand demand,
      BooleanSupplier canStart) {
    this.nodes = nodes;
    this.demand = demand;
    this.canStart = canStart;
    String origin = BrowserAddress.origin(untilItListens.address());
    port = Integer.parseInt(origin.substring(origin.lastIndexOf(':') + 1));
    guest = shared.add(untilItListens, this::handle);
  }

  private CompletableFuture<Response> handle(Request request) {
    if (request.path().equals(Routes.METRICS)) {
      // They describe the whole process, and so the other votes too.
      return Response.text(404, "a hosted node shows no metrics").now();
    }
    Pin caller = request.caller().pin();
    boolean isFromNode = caller != null && nodes.contains(caller);
    // Machines ask for these all day.
    boolean isWatching =
        request.path().equals(Routes.HEALTH) || request.path().startsWith(Light.PATH);
    // Her commands prove her authority's key.
    boolean isFromOperator =
        isFromNode
            && (request.path().equals(ClosingState.HOLD)
                || request.path().equals(ClosingState.CONFIRM));
    if (!isFromOperator && (isFromNode || isWatching)) {
      return pass(request, isFromNode);
    }
    CompletableFuture<Boolean> hasTurn = demand.take(request, isFromOperator);
    return demand.whileAnswering(
        () ->
            isOpen
                ? pass(request, false)
                : hasTurn.thenCompose(turn -> holdUnlessOpen(request, turn)));
  }

  private CompletableFuture<Response> holdUnlessOpen(Request request, boolean hasTurn) {
    synchronized (this) {
      if (!isOpen && canStart.getAsBoolean()) {
        if (!hasTurn) {
          return IN_LINE.now();
        }
        Held one = new Held(request, new CompletableFuture<>());
        held.add(one);
        dropThoseWhoLeft();
        return one.answer();
      }
    }
    return pass(request, false);
  }

  /** Only when the list has doubled, so that a crowd does not pay for it with each request. */
  private void dropThoseWhoLeft() {
    if (Integer.bitCount(held.size()) == 1) {
      held.removeIf(one -> one.request().hold().hasLeft() && one.answer().complete(NOT_RUNNING));
    }
  }

  private CompletableFuture<Response> pass(Request request, boolean isFromNode) {
    Serving now = serving;
    return now == null ? NOT_RUNNING.now() : now.handle(request, isFromNode);
  }

  /** Nodes reach it from now on, and others once it is {@link #open}. */
  Listener serve(ListenOptions options, Handler handler) {
    guest.update(options);
    serving = new Serving(options, handler);
    return new Listener() {
      @Override
      public int port() {
        return port;
      }

      @Override
      public void close() {
        isOpen = false;
        serving = null;
      }
    };
  }

  /** Gives the held requests to the node, and all later ones. */
  void open() {
    release(true);
  }

  /** Call it once the node has stopped. It holds requests again, unless the node cannot start. */
  void shut() {
    isOpen = false;
    serving = null;
    if (!canStart.getAsBoolean()) {
      release(false);
    }
  }

  private void release(boolean opens) {
    List<Held> all;
    synchronized (this) {
      isOpen = opens;
      all = List.copyOf(held);
      held.clear();
    }
    for (Held one : all) {
      Futures.then(
          CompletableFuture.completedFuture(one.request()).thenCompose(it -> pass(it, false)),
          (answer, failure) -> {
            var _ =
                answer != null
                    ? one.answer().complete(answer)
                    : one.answer().completeExceptionally(failure);
          });
    }
  }

  /** The running node's own answer, which wakes nothing. */
  Optional<Response> ask(String path) {
    Serving now = serving;
    return now == null
        ? Optional.empty()
        : Optional.of(Futures.join(now.handler().handle(Request.get(path)), Duration.ofSeconds(5)));
  }

  @Override
  public void close() {
    guest.close();
    shut();
  }
}
