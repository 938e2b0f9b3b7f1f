package org.quorate.replica.whole;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.quorate.base.AwaitingRepair;
import org.quorate.base.Content;
import org.quorate.base.Futures;
import org.quorate.base.Overloaded;
import org.quorate.net.Caller;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.Heartbeats;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** The network. Each link keeps its messages in order, and draws from a generator of its own. */
final class SimLinks {
  static final int VOTERS = 0;

  private static final boolean VERBOSE = Boolean.getBoolean("quorate.simulator.verbose");

  private record Port(Host host, Handler handler) {}

  private static final class Link {
    final SplittableRandom random;
    long lastArrival;

    Link(long seed) {
      random = new SplittableRandom(seed);
    }
  }

  /** Replicas that only voters and their own processes reach. */
  final Set<Integer> cutOff = new HashSet<>();

  /** Pairs of parties, of which the first cannot call the second. Its answers still arrive. */
  final Set<List<Integer>> barred = new HashSet<>();

  /** What limits the traffic between replicas, or null for nothing. */
  SimUplinks uplinks;

  int jitterMs = 2;
  double loss;

  /** The replica that spoils what its peers fetch from it, or -1. */
  int liar = -1;

  /** The replica whose answers to its peers' searches keep coming and never end, or -1. */
  int trickler = -1;

  /** A sum over all deliveries and their times, by which two runs can be compared. */
  long trace;

  private final SimThreads threads;
  private final long seed;
  private final Map<String, Port> ports = new HashMap<>();
  private final Map<Integer, Link> links = new HashMap<>();
  private int hosts;

  SimLinks(SimThreads threads, long seed) {
    this.threads = threads;
    this.seed = seed;
  }

  private boolean isLimited(Host from, Host to) {
    return uplinks != null && isBetweenReplicas(from, to);
  }

  private static boolean isBetweenReplicas(Host from, Host to) {
    return from.replica != to.replica && from.replica != VOTERS && to.replica != VOTERS;
  }

  /** As {@link #carry}, through the sender's uplink. {@code left} runs when the last byte has. */
  private void carry(Host from, Host to, String what, int bytes, Runnable left, Runnable arrival) {
    if (isLimited(from, to)) {
      uplinks.send(
          from.replica,
          from.number << 16 | to.number,
          what,
          bytes,
          () -> from.closed || to.closed,
          () -> {
            left.run();
            threads.after(SimUplinks.DELAY_NANOS, () -> carry(from, to, arrival));
          });
    } else {
      carry(from, to, arrival);
    }
  }

  private void carry(Host from, Host to, Runnable arrival) {
    int pair = from.number << 16 | to.number;
    Link link = links.computeIfAbsent(pair, _ -> new Link(seed << 32 | pair));
    boolean cut =
        isBetweenReplicas(from, to)
            && (cutOff.contains(from.replica) || cutOff.contains(to.replica));
    if (!from.closed && !cut && link.random.nextDouble() >= loss) {
      long wait = 100_000 + link.random.nextLong(jitterMs * 1_000_000L);
      link.lastArrival = Math.max(link.lastArrival + 1, threads.nanos + wait);
      trace += link.lastArrival * pair;
      threads.after(link.lastArrival - threads.nanos, arrival);
    }
  }

  private static Response whole(Response reply) {
    Content streamed = reply.content();
    try {
      return streamed == null
          ? reply
          : Response.ok(streamed.reader().read(0, (int) streamed.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One run of one process. Once closed, it is silent. */
  final class Host implements Network {
    private final int number = hosts++;
    private final int replica;
    private final Pin pin;
    private boolean closed;

    Host(int replica, Pin pin) {
      this.replica = replica;
      this.pin = pin;
    }

    @Override
    public Listener listen(ListenOptions options, Handler handler) {
      if (!closed) {
        ports.put(options.address(), new Port(this, handler));
      }
      return new Listener() {
        @Override
        public int port() {
          return 0;
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void tell(Endpoint to, Request request) {
      Port port = closed ? null : ports.get(to.address());
      if (port == null || !isLimited(this, port.host())) {
        Network.super.tell(to, request);
        return;
      }
      Host server = port.host();
      carry(
          this,
          server,
          request.path(),
          request.body().length,
          () -> {},
          () -> server.serve(port.handler(), received(request), _ -> {}));
    }

    private Request received(Request request) {
      return new Request(
          request.method(),
          request.path(),
          request.body(),
          request.headers(),
          new Caller(number, pin));
    }

    @Override
    public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
      if (VERBOSE) {
        threads.print(
            "replica %d, host %d, to %s: %s, %d bytes"
                .formatted(replica, number, to.address(), request, request.body().length));
      }
      CompletableFuture<Response> answer = new CompletableFuture<>();
      Port port = closed ? null : ports.get(to.address());
      boolean limited = port != null && isLimited(this, port.host());
      // An answer comes whole, so a request that is watched for progress has had none until then.
      // A full uplink always shows progress.
      boolean trickles =
          port != null
              && port.host().replica == trickler
              && replica != trickler
              && request.path().matches("/peer/1/(fetch|remains|entries/.*)");
      Request.Progress watch = limited || trickles ? null : request.progress();
      Duration limit = watch == null ? timeout : Collections.min(List.of(timeout, watch.silence()));
      Runnable startTimer =
          () -> {
            Cancel timer =
                threads.after(
                    port == null
                        ? 1_000_000
                        : limit.toNanos()
                            + (limited && request.hold().hearsBeats()
                                ? SimUplinks.ALLOWED_SILENCE_NANOS
                                : 0),
                    () ->
                        answer.completeExceptionally(
                            port == null
                                ? Unreachable.refusal("no answer")
                                : new Unreachable("no answer", true)));
            Futures.then(answer, (_, _) -> timer.cancel());
          };
      // As in the real transport, a request that listens for beats is timed once it has been sent.
      boolean timedLater = limited && request.hold().hearsBeats();
      if (!timedLater) {
        startTimer.run();
      }
      if (port != null && !trickles && !barred.contains(List.of(replica, port.host().replica))) {
        Request received = received(request).withHold(farEnd(request.hold(), port.host(), answer));
        Host server = port.host();
        Consumer<Response> back =
            reply ->
                carry(
                    server,
                    this,
                    request.path() + " answer",
                    reply.body().length,
                    () -> {},
                    () -> answer.complete(reply));
        carry(
            this,
            server,
            request.path(),
            request.body().length,
            timedLater ? startTimer : () -> {},
            () -> server.serve(port.handler(), received, back));
      }
      return answer;
    }

    /** Carries the server's beats one way, and the client's leaving the other. */
    private Heartbeats farEnd(Heartbeats near, Host server, CompletableFuture<Response> answer) {
      if (!near.hearsBeats()) {
        return new Heartbeats();
      }
      Heartbeats far = new Heartbeats(beat -> carry(server, this, () -> near.beat(beat)));
      near.onLeave(() -> answer.cancel(false));
      Futures.then(answer, (_, _) -> carry(this, server, far::leave));
      return far;
    }

    private void serve(Handler handler, Request request, Consumer<Response> back) {
      if (!closed) {
        Futures.then(
            CompletableFuture.completedFuture(request)
                .thenCompose(handler::handle)
                .thenApply(SimLinks::whole),
            (reply, failure) ->
                back.accept(reply == null ? refusal(failure) : told(request, reply)));
      }
    }

    private Response refusal(Throwable failure) {
      Throwable cause = Futures.cause(failure);
      if (!closed && !(cause instanceof Overloaded || cause instanceof AwaitingRepair)) {
        threads.fail(new AssertionError("a request's handler failed: " + cause, cause));
      }
      return Response.busy(Duration.ZERO);
    }

    private Response told(Request request, Response reply) {
      boolean fetched = request.path().matches("/peer/1/(fetch|entries/.*)");
      boolean own = pin != null && pin.equals(request.caller().pin());
      if (replica != liar || !fetched || own || reply.body().length == 0) {
        return reply;
      }
      byte[] lie = reply.body().clone();
      lie[lie.length - 1] ^= 1;
      return Response.ok(lie);
    }

    @Override
    public Cancel after(Duration delay, Runnable task) {
      return closed ? () -> {} : threads.after(delay.toNanos(), task);
    }

    boolean isClosed() {
      return closed;
    }

    @Override
    public void close() {
      closed = true;
      ports.values().removeIf(port -> port.host().equals(this));
    }
  }
}
