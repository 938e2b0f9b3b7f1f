package org.quorate.boardclient.posting;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.boardclient.posting.BoardAnswer.Kind;
import org.quorate.net.Cancel;
import org.quorate.net.Endpoint;
import org.quorate.net.Handler;
import org.quorate.net.ListenOptions;
import org.quorate.net.Listener;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Unreachable;

/** Ten replicas as one sealer sees them, on simulated time. A ballot is its member's number. */
final class SimulatedBoard implements Network {
  static final Response BUSY = Response.busy(Duration.ZERO);

  /** What a worker does with a post. One that holds it answers once it behaves again. */
  enum Conduct {
    HONEST,
    SLOW,
    SILENT,
    HOLDS,
    DEAD,
    BUSY,
    LIES,
    SAYS_INVALID,
    SAYS_EARLY
  }

  private record Event(long at, long order, Runnable task) {}

  final OpenPosts posts;
  final Set<Endpoint> workersUsed = new HashSet<>();

  /** Requests that leave for one worker at one time share a packet. */
  final Set<Map.Entry<Endpoint, Long>> packets = new HashSet<>();

  final Set<Integer> early = new HashSet<>();

  /** By replica, from 1, and worker, from 0. */
  BiFunction<Integer, Integer, Conduct> conduct = (_, _) -> Conduct.HONEST;

  /** What a worker does with a ping. By default even a faulty one answers, as a liar would. */
  BiFunction<Integer, Integer, Conduct> pingConduct = (_, _) -> Conduct.HONEST;

  /** The workers that each replica names. By default it is the first in its order of duty. */
  IntFunction<List<Integer>> onDuty;

  IntUnaryOperator roundTripMs = _ -> 1;
  final Set<Endpoint> workersPinged = new HashSet<>();
  final int[] postsAt = new int[11];
  LongSupplier hiccupMs = () -> 0;
  int pings;

  long slowMs = 150;
  int extraMs;
  int requests;
  int posted;

  private final Random random = new Random(1);
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
  private final Map<Integer, Long> positions = new HashMap<>();
  private final int sealers;
  private long now;
  private long order;
  private int unanswered;

  /** The log grows as if this many sealers were as busy as the one under test. */
  SimulatedBoard(int workers, int sealers) {
    this.sealers = sealers;
    onDuty = replica -> List.of(Duty.worker(0, replica, 10, workers));
    List<List<Endpoint>> all =
        IntStream.rangeClosed(1, 10)
            .mapToObj(
                replica ->
                    IntStream.range(0, workers)
                        .mapToObj(w -> new Endpoint("r" + replica + ":" + w, Pin.of(new byte[32])))
                        .toList())
            .toList();
    BoardLinks links = new BoardLinks(10, 7, r -> all.get(r - 1), new DutyRota(() -> now), 0.5);
    posts = new OpenPosts(this, links, () -> now);
  }

  CompletableFuture<Response> post() {
    return posts.post(ByteBuffer.allocate(4).putInt(posted++).array(), SimulatedBoard::check);
  }

  private static BoardAnswer check(Response reply) {
    if (reply.status() == 200) {
      long position = Long.parseLong(reply.text());
      return new BoardAnswer(Kind.PROOF, position, position + 1);
    }
    return BoardAnswer.of(
        switch (reply.status()) {
          case 422 -> Kind.INVALID;
          case 425 -> Kind.EARLY;
          case 503 -> Kind.BUSY;
          default -> Kind.FALSE;
        });
  }

  /** Posts at random times, runs until each has its receipt, and returns their waits. */
  List<Long> play(int perSecond, int seconds) {
    List<Long> waits = new ArrayList<>();
    int count = perSecond * seconds;
    for (int i = 0; i < count; i++) {
      at(
          random.nextInt(1000 * seconds),
          () -> {
            long arrived = now;
            Futures.then(
                post(),
                (reply, _) -> {
                  if (reply != null && reply.status() == 200) {
                    waits.add(now - arrived);
                  }
                });
          });
    }
    for (long end = now + 1000L * seconds + 10_000; waits.size() < count; run(1)) {
      if (now > end) {
        throw new AssertionError((count - waits.size()) + " posts have no receipt");
      }
    }
    return waits;
  }

  void run(long millis) {
    long end = now + millis;
    while (!events.isEmpty() && events.element().at() <= end) {
      Event next = events.remove();
      now = next.at();
      next.task().run();
    }
    now = end;
  }

  /** Requests that have neither an answer nor been left. */
  int open() {
    return unanswered;
  }

  private void at(long delay, Runnable task) {
    events.add(new Event(now + delay, order++, task));
  }

  @Override
  public CompletableFuture<Response> send(Endpoint to, Request request, Duration timeout) {
    String[] place = to.address().substring(1).split(":", 2);
    int replica = Integer.parseInt(place[0]);
    int worker = Integer.parseInt(place[1]);
    if (request.path().equals(Pulse.PATH)) {
      workersPinged.add(to);
      return ping(replica, worker, timeout);
    }
    requests++;
    postsAt[replica]++;
    workersUsed.add(to);
    packets.add(Map.entry(to, now));
    CompletableFuture<Response> reply = new CompletableFuture<>();
    unanswered++;
    Futures.then(reply, (_, _) -> unanswered--);
    request.hold().onLeave(() -> reply.cancel(false));
    Conduct first = conduct.apply(replica, worker);
    if (first != Conduct.HOLDS) {
      at(timeout.toMillis(), () -> reply.completeExceptionally(new Unreachable("late", false)));
    }
    at(roundTripMs.applyAsInt(replica), () -> handle(first, replica, worker, request, reply));
    return reply;
  }

  private CompletableFuture<Response> ping(int replica, int worker, Duration timeout) {
    pings++;
    CompletableFuture<Response> reply = new CompletableFuture<>();
    int roundTrip = roundTripMs.applyAsInt(replica);
    switch (pingConduct.apply(replica, worker)) {
      case SILENT ->
          at(timeout.toMillis(), () -> reply.completeExceptionally(new Unreachable("late", false)));
      case BUSY -> at(roundTrip, () -> reply.complete(BUSY));
      case SLOW -> at(roundTrip + slowMs, () -> reply.complete(duty(replica)));
      default -> at(roundTrip + hiccupMs.getAsLong(), () -> reply.complete(duty(replica)));
    }
    return reply;
  }

  private Response duty(int replica) {
    return Response.ok(new Duty(4, 0, onDuty.apply(replica)).encode());
  }

  /** After so long, each replica puts the next worker in place of one that gets no post ordered. */
  void replaceStalledWorkersAfter(long millis) {
    IntFunction<List<Integer>> before = onDuty;
    at(
        millis,
        () ->
            onDuty =
                replica ->
                    before.apply(replica).stream()
                        .map(one -> conduct.apply(replica, one) == Conduct.HONEST ? one : one + 1)
                        .toList());
  }

  private void handle(
      Conduct does, int replica, int worker, Request request, CompletableFuture<Response> reply) {
    switch (does) {
      case HONEST -> serve(request, reply);
      case SLOW -> at(slowMs, () -> serve(request, reply));
      case SILENT -> {}
      case HOLDS -> {
        if (!reply.isDone()) {
          at(500, () -> handle(conduct.apply(replica, worker), replica, worker, request, reply));
        }
      }
      case DEAD -> reply.completeExceptionally(new Unreachable("refused", true));
      case BUSY -> reply.complete(BUSY);
      case LIES -> at(50, () -> reply.complete(Response.text(409, "no proof")));
      case SAYS_INVALID -> at(50, () -> reply.complete(Response.text(422, "")));
      case SAYS_EARLY -> at(50, () -> reply.complete(Response.text(425, "")));
    }
  }

  private void serve(Request request, CompletableFuture<Response> reply) {
    if (request.path().equals(LookUps.PATH)) {
      List<Integer> asked = LookUps.decode(request.body());
      reply.complete(
          Response.ok(LookUps.encode(asked.stream().filter(positions::containsKey).toList())));
    } else if (request.method().equals("GET")) {
      reply.complete(Response.text(200, "a proof"));
    } else {
      cast(ByteBuffer.wrap(request.body()).getInt(), reply);
    }
  }

  /** A ballot waits for the next beat, and then for one round or, now and then, two. */
  private void cast(int member, CompletableFuture<Response> reply) {
    if (early.contains(member)) {
      reply.complete(Response.text(425, ""));
      return;
    }
    long wait = 16 - now % 16 + 30 + (random.nextInt(10) == 0 ? 16 : 0) + extraMs;
    at(
        positions.containsKey(member) ? 0 : wait,
        () -> {
          positions.putIfAbsent(member, 1 + (long) sealers * positions.size());
          reply.complete(Response.text(200, String.valueOf(positions.get(member))));
        });
  }

  @Override
  public Cancel after(Duration delay, Runnable task) {
    at(delay.toMillis(), task);
    return () -> {};
  }

  @Override
  public Listener listen(ListenOptions options, Handler handler) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void close() {}
}
