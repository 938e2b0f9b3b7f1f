package org.quorate.authority.voters;

import static org.quorate.authority.Fixture.eventually;

import java.time.Clock;
import java.time.Duration;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.TestClock;
import org.quorate.authority.identity.Authority;
import org.quorate.authority.issuing.BoardRelay;
import org.quorate.authority.issuing.CastingServer;
import org.quorate.authority.issuing.CloseWatch;
import org.quorate.authority.issuing.ServerLoad;
import org.quorate.authority.issuing.VotingHours;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.boardclient.health.LineStatus;
import org.quorate.boardclient.posting.BallotPoster;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.net.Caller;
import org.quorate.net.Endpoint;
import org.quorate.net.ForwardingNetwork;
import org.quorate.net.Health;
import org.quorate.net.Metrics;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.net.Unreachable;
import org.quorate.protocol.line.CastingLimits;
import org.quorate.protocol.masking.MaskJob;
import org.quorate.protocol.masking.MaskReply;
import org.quorate.protocol.masking.RelayFrame;

/**
 * Real casting servers and a fake board, on a network without sockets. A test can replace any
 * reply. The servers' time passes only while none of them is working on a frame, so a busy test
 * machine makes no authority late.
 */
final class Cluster implements AutoCloseable {
  /** A request from a member (0) or an authority, to an authority or a replica. */
  record Call(int from, boolean toAuthority, int node, Endpoint to, Request request) {
    boolean is(String path) {
      return request.path().replaceFirst("^/ahead", "").startsWith(path);
    }

    boolean isTo(Collection<Integer> authorities) {
      return toAuthority && authorities.contains(node);
    }
  }

  /** Answers a call. It may run {@code honest}, which has the honest node handle it. */
  @FunctionalInterface
  interface Conduct {
    CompletableFuture<Response> answer(Call call, Supplier<CompletableFuture<Response>> honest);
  }

  private record Node(CastingServer server, Routes routes, Metrics metrics, CloseWatch watch) {}

  static final Conduct HONEST = (_, honest) -> honest.get();

  final FakeBoard board;
  final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  final TestClock clock = new TestClock(Parties.OPENS);
  volatile Conduct conduct = HONEST;

  /** How far an authority's clock is ahead of {@link #clock}. */
  final Map<Integer, Duration> fast = new ConcurrentHashMap<>();

  /** Runs in whichever of a server's threads reads its time. */
  volatile Runnable whenTimeIsRead = () -> {};

  private final Parties parties;
  private final Map<String, Node> nodes = new LinkedHashMap<>();
  private final MemoryNetwork timers = new MemoryNetwork();
  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger framesAtWork = new AtomicInteger();

  /** Each server's answer to a mark, which it gives even when it lies. */
  private final Map<String, String> runs = new ConcurrentHashMap<>();

  Cluster(Parties parties, CastingServer.Capacity capacity) {
    this(parties, capacity, _ -> true);
  }

  /** The servers whose addresses pass the test have already probed their peers. */
  Cluster(Parties parties, CastingServer.Capacity capacity, Predicate<String> hasProbed) {
    this.parties = parties;
    board = new FakeBoard(parties);
    for (Authority self : parties.authorities) {
      self.listing()
          .servers()
          .forEach(address -> nodes.put(address, start(self, address, capacity)));
    }
    meet(hasProbed);
  }

  /** As real servers do in their first moments, each finds its witnesses against snapshots. */
  private void meet(Predicate<String> probes) {
    for (int probe = 0; probe < 2; probe++) {
      nanos.addAndGet(Duration.ofMillis(CastingLimits.PEER_PROBE_EVERY).toNanos());
      nodes.entrySet().stream()
          .filter(node -> probes.test(node.getKey()))
          .forEach(node -> node.getValue().server.tick());
      eventually("the first probes", () -> framesAtWork.get() == 0);
    }
    calls.clear();
  }

  static CompletableFuture<Response> dead() {
    return CompletableFuture.failedFuture(new Unreachable("connection refused", false));
  }

  /** A reply that neither comes nor times out. */
  static CompletableFuture<Response> silent() {
    return new CompletableFuture<>();
  }

  static Conduct without(Collection<Integer> authorities) {
    return (call, honest) -> call.isTo(authorities) ? dead() : honest.get();
  }

  /** From now on the servers' time passes by itself, somewhat faster than the members'. */
  void runClock() {
    if (framesAtWork.get() == 0) {
      pass(Duration.ofMillis(CastingLimits.TICK));
    }
    timers.after(Duration.ofMillis(20), this::runClock);
  }

  private long readTime() {
    whenTimeIsRead.run();
    return nanos.get();
  }

  synchronized void pass(Duration time) {
    nanos.addAndGet(time.toNanos());
    nodes.values().forEach(node -> node.server.tick());
  }

  /** None of the servers' time passes during this. */
  void atOnce(Runnable change) {
    framesAtWork.incrementAndGet();
    change.run();
    framesAtWork.decrementAndGet();
  }

  /** Waits until so much of the servers' time has passed. */
  void await(Duration time) {
    long until = nanos.get() + time.toNanos();
    eventually("time passing", () -> nanos.get() >= until);
  }

  /** What each server does once a second: it expires sessions, tries masks and asks the board. */
  void doChores() {
    for (Node node : nodes.values()) {
      node.server.doChores();
      node.watch.poll();
    }
  }

  /** The first server's. */
  LineStatus line(int authority) {
    Response reply = node(authority).routes.handle(Request.get(LineStatus.PATH)).join();
    return Json.read(reply.body(), LineStatus.class);
  }

  CastingServer server(int authority) {
    return node(authority).server;
  }

  /** The members whose masks that sealer has ordered from authority 2, in order. */
  List<Integer> orderedBy(int sealer) {
    return calls.stream()
        .filter(call -> call.from == sealer && call.isTo(Set.of(2)) && call.is("/relay"))
        .flatMap(call -> RelayFrame.decode(parties.parameters, call.request.body()).jobs().stream())
        .map(MaskJob::member)
        .toList();
  }

  ServerLoad load(int authority) {
    return node(authority).server.load();
  }

  Metrics metrics(int authority) {
    return node(authority).metrics;
  }

  /** Waits until every other authority finds exactly these silent. */
  void awaitSilent(Collection<Integer> silent) {
    for (int j : Parties.ALL) {
      eventually(
          "authority " + j + " finding silent " + silent,
          () -> silent.contains(j) || Set.copyOf(line(j).silent()).equals(Set.copyOf(silent)));
    }
  }

  /** Hands a request to an authority's first server, whatever the conduct. */
  CompletableFuture<Response> handle(int authority, Request request) {
    return handle(node(authority), request);
  }

  /** The answer to a frame from an authority that names whom it likes, and may spoil its masks. */
  CompletableFuture<Response> giveMasks(
      Call call, List<Integer> silent, UnaryOperator<MaskReply> change) {
    return giveNotes(call, silent, job -> parties.note(call.node, job, silent, change));
  }

  CompletableFuture<Response> giveNotes(
      Call call, List<Integer> silent, Function<MaskJob, byte[]> note) {
    var jobs = RelayFrame.decode(parties.parameters, call.request.body()).jobs();
    return Response.ok(new RelayFrame.Reply(silent, jobs.stream().map(note).toList()).encode())
        .withHeader(Request.MARK, runs.getOrDefault(call.to.address(), ""))
        .now();
  }

  /** How many different ballots have been posted. */
  long distinctBallots() {
    return calls.stream()
        .filter(call -> call.is("/ballots"))
        .map(call -> HexFormat.of().formatHex(call.request.body()))
        .distinct()
        .count();
  }

  /** The network as members (0) or an authority see it. */
  Network from(int sender) {
    Caller caller =
        sender == 0
            ? new Caller(0, null)
            : new Caller(sender, Pin.of(parties.manifest.definition().authority(sender).pin()));
    return new ForwardingNetwork(timers) {
      @Override
      public CompletableFuture<Response> send(Endpoint to, Request sent, Duration timeout) {
        String at = to.address();
        Request request =
            new Request(sent.method(), sent.path(), sent.body(), Map.of(), caller)
                .withHold(sent.hold());
        return carry(new Call(sender, at.charAt(0) == 'a', at.charAt(1) - '0', to, request));
      }
    };
  }

  @Override
  public void close() {
    timers.close();
    nodes.values().forEach(node -> node.server.close());
  }

  private CompletableFuture<Response> carry(Call call) {
    calls.add(call);
    CompletableFuture<Response> reply = new CompletableFuture<>();
    call.request.hold().onLeave(() -> reply.cancel(false));
    int frame = call.is("/relay") ? 1 : 0;
    framesAtWork.addAndGet(frame);
    Thread.startVirtualThread(
        () -> {
          try {
            Futures.then(
                conduct.answer(call, () -> serve(call, frame)),
                (response, failure) -> {
                  var _ =
                      failure == null
                          ? reply.complete(response)
                          : reply.completeExceptionally(failure);
                });
          } catch (RuntimeException e) {
            reply.completeExceptionally(e);
          } finally {
            framesAtWork.addAndGet(-frame);
          }
        });
    return reply;
  }

  private CompletableFuture<Response> serve(Call call, int frame) {
    if (!call.toAuthority) {
      return (call.is(NotCast.PATH)
              ? board.notCast(call.node, call.request)
              : board.handle(call.request))
          .now();
    }
    framesAtWork.addAndGet(frame);
    CompletableFuture<Response> passedOn = new CompletableFuture<>();
    Futures.then(
        handle(Objects.requireNonNull(nodes.get(call.to.address())), call.request),
        (response, _) -> {
          if (response != null && frame == 1) {
            runs.put(call.to.address(), response.headers().getOrDefault(Request.MARK, ""));
          }
          passedOn.complete(response == null ? Response.text(500, "failed") : response);
          framesAtWork.addAndGet(-frame);
        });
    return passedOn;
  }

  private static CompletableFuture<Response> handle(Node node, Request request) {
    try {
      return node.routes.handle(request);
    } catch (IllegalArgumentException e) {
      return Response.text(400, String.valueOf(e.getMessage())).now();
    }
  }

  private Node node(int authority) {
    return Objects.requireNonNull(nodes.get("a" + authority + ":1"));
  }

  /** What the servers' own probes would find. */
  volatile boolean serversReachBoard = true;

  private Clock clockOf(int authority) {
    InstantSource own = () -> clock.instant().plus(fast.getOrDefault(authority, Duration.ZERO));
    return own.withZone(ZoneOffset.UTC);
  }

  private Node start(Authority self, String address, CastingServer.Capacity capacity) {
    Network network = from(self.number());
    VotingHours hours = new VotingHours(self.definition(), clockOf(self.number()));
    BallotPoster poster = new BallotPoster(parties.manifest, network);
    BoardRelay relay = new BoardRelay(poster::post, poster::lookUp, () -> serversReachBoard);
    Metrics metrics = new Metrics();
    CastingServer server =
        new CastingServer(self, address, hours, network, relay, capacity, this::readTime, metrics);
    Routes routes = new Routes().observed(metrics, parties.manifest.idHex(), () -> Health.READY);
    server.addTo(routes);
    return new Node(server, routes, metrics, new CloseWatch(self, network, hours));
  }
}
