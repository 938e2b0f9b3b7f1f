package org.quorate.client.reading;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.quorate.base.Futures;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.Definition;

/**
 * What one client has learnt from its posts about which of the board's workers are quick, and so
 * where the next post goes. Under load that is a quick worker whom the {@link DutyRota} has on
 * duty.
 *
 * <p>A post is <em>overtaken</em> when one that was sent well after it has its receipt. That shows
 * a slow worker within about two usual waits, and shows nothing when the whole board stalls, which
 * is when more copies would do harm. An overtaken or failing worker is avoided until it answers a
 * health check promptly, and then takes more posts only as fast as it serves them. Thread-safe.
 */
public final class WorkerChoice {
  /** A replica holds a post for 10 s before it says 503. */
  private static final Duration POST_TIMEOUT = Duration.ofSeconds(12);

  private static final long MS = 1_000_000;

  /** A post that misses a block is passed by less than this, which is no fault. */
  private static final long LEAST_MARGIN = 30 * MS;

  /** Silence after which a post is repeated though not overtaken; above a change of leader. */
  private static final long LEAST_SILENCE = 800 * MS;

  private static final long MOST_SILENCE = 8_000 * MS;
  private static final int SILENCE_FACTOR = 4;

  /** A worker is avoided for this long at first, and twice as long after each further strike. */
  private static final long FIRST_REST = 200 * MS;

  private static final int MAX_STRIKES = 6;

  /** This many good posts in a row cancel a worker's strikes. */
  private static final int POSTS_TO_CLEAR = 32;

  /** With fewer receipts than this a client is a lone voter, who sends no health checks. */
  private static final int CROWD = 32;

  /** Unanswered posts that are no sign of load, so that a few voters always get their choice. */
  private static final int SLACK = 4;

  private static final int UNLIMITED = 1 << 20;

  private static final class Worker {
    final int replica;
    final Endpoint endpoint;
    int unanswered;
    int allowance = UNLIMITED;
    int strikes;
    int goodPosts;
    long restedAt;
    long struckAt;
    boolean beingChecked;

    Worker(int replica, Endpoint endpoint, long now) {
      this.replica = replica;
      this.endpoint = endpoint;
      this.struckAt = now - 1;
    }
  }

  private final List<List<Worker>> replicas = new ArrayList<>();
  private final IntFunction<List<Endpoint>> listed;
  private final Network network;
  private final LongSupplier nanos;
  private final DutyRota rota;

  /** In the rota's order, or empty if that must be worked out again. */
  private final List<Worker> everyWorker = new ArrayList<>();

  private long receipts;

  /** A running median of the wait for a receipt, which a minority of workers cannot move. */
  private long usual = LEAST_SILENCE / (2 * SILENCE_FACTOR);

  /** When the newest of the posts that have receipts was sent. */
  private long newestServed;

  public static WorkerChoice of(Definition definition, Network network) {
    Supplier<AddressBook> books = Directory.books(network, definition);
    return new WorkerChoice(
        definition.replicas().size(),
        replica -> books.get().publicPorts(replica),
        network,
        System::nanoTime,
        System::currentTimeMillis);
  }

  /** Takes each replica's workers, replica 1 first. */
  WorkerChoice(List<List<Endpoint>> workers, Network network, LongSupplier nanos) {
    this(
        workers.size(),
        replica -> workers.get(replica - 1),
        network,
        nanos,
        () -> nanos.getAsLong() / MS);
  }

  private WorkerChoice(
      int count,
      IntFunction<List<Endpoint>> listed,
      Network network,
      LongSupplier nanos,
      LongSupplier wallMillis) {
    rota = new DutyRota(wallMillis);
    this.listed = listed;
    this.network = network;
    this.nanos = nanos;
    newestServed = nanos.getAsLong();
    IntStream.range(0, count).forEach(_ -> replicas.add(new ArrayList<>()));
  }

  /** A replica's workers, with any that it has added by now. */
  private List<Worker> workersOf(int replica) {
    List<Worker> own = replicas.get(replica - 1);
    List<Endpoint> all = listed.apply(replica);
    while (own.size() < all.size()) {
      own.add(new Worker(replica, all.get(own.size()), nanos.getAsLong()));
      everyWorker.clear();
    }
    return own;
  }

  /** Whether some worker of the replica is not being avoided, and has room. */
  public synchronized boolean isQuick(int replica) {
    for (Worker worker : workersOf(replica)) {
      if (isQuick(worker)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Under load, the replica of a worker on duty. Otherwise the preferred one, unless another is
   * quick and it is not, or owes far fewer replies.
   */
  public synchronized int firstChoice(int preferred) {
    List<Worker> onDuty = onDuty();
    if (!onDuty.isEmpty()) {
      return onDuty.get(ThreadLocalRandom.current().nextInt(onDuty.size())).replica;
    }
    int start = ThreadLocalRandom.current().nextInt(replicas.size());
    for (int i = 0; i < replicas.size(); i++) {
      int other = (start + i) % replicas.size() + 1;
      if (isQuick(other)) {
        boolean crowded = unanswered(preferred) > unanswered(other) * 3 / 2 + SLACK;
        return crowded || !isQuick(preferred) ? other : preferred;
      }
    }
    return preferred;
  }

  /** The replica's first quick worker from this place on, or the one at it if none is quick. */
  public synchronized Endpoint worker(int replica, long place) {
    return pick(replica, place).endpoint;
  }

  /** Posts to that worker through the given network. */
  public Post post(int replica, long place, Request request, Network through) {
    Worker worker;
    synchronized (this) {
      List<Worker> onDuty = onDuty();
      onDuty.removeIf(other -> other.replica != replica);
      worker =
          onDuty.isEmpty() ? pick(replica, place) : onDuty.get(Math.floorMod(place, onDuty.size()));
      worker.unanswered++;
    }
    return new Post(
        worker, nanos.getAsLong(), through.send(worker.endpoint, request, POST_TIMEOUT));
  }

  /** How long to wait before asking again whether a post is overtaken, in nanoseconds. */
  public synchronized long lookInterval() {
    return receipts == 0 ? silence() : usual + margin();
  }

  /** How long a post may go unanswered before it is repeated in any case, in nanoseconds. */
  public synchronized long silence() {
    return Math.clamp(SILENCE_FACTOR * usual, LEAST_SILENCE, MOST_SILENCE);
  }

  /** The first quick workers from the rota's turn on. */
  private List<Worker> onDuty() {
    int wanted = receipts < CROWD ? 0 : rota.onDuty();
    List<Worker> onDuty = new ArrayList<>();
    List<Worker> all = wanted == 0 ? List.of() : everyWorker();
    long turn = rota.turn();
    for (int i = 0; i < all.size() && onDuty.size() < wanted; i++) {
      Worker worker = all.get(Math.floorMod(turn + i, all.size()));
      if (isQuick(worker)) {
        onDuty.add(worker);
      }
    }
    return onDuty;
  }

  /** Neighbours differ in both replica and place, since a place's batches go to its like. */
  private List<Worker> everyWorker() {
    int most = 0;
    for (int replica = 1; replica <= replicas.size(); replica++) {
      most = Math.max(most, workersOf(replica).size());
    }
    boolean stale = everyWorker.isEmpty();
    for (int lap = 0; stale && lap < most; lap++) {
      for (int i = 0; i < replicas.size(); i++) {
        List<Worker> own = replicas.get(i);
        if (lap < own.size()) {
          everyWorker.add(own.get((lap + i) % own.size()));
        }
      }
    }
    return everyWorker;
  }

  private long margin() {
    return Math.max(LEAST_MARGIN, usual * 3 / 4);
  }

  private int unanswered(int replica) {
    int sum = 0;
    for (Worker worker : workersOf(replica)) {
      sum += worker.unanswered;
    }
    return sum;
  }

  private Worker pick(int replica, long place) {
    List<Worker> own = workersOf(replica);
    Worker first = own.get(Math.floorMod(place, own.size()));
    if (isQuick(first)) {
      return first;
    }
    // From a random place, so that its share does not all fall on one neighbour.
    int start = ThreadLocalRandom.current().nextInt(own.size());
    for (int i = 0; i < own.size(); i++) {
      if (isQuick(own.get((start + i) % own.size()))) {
        return own.get((start + i) % own.size());
      }
    }
    return first;
  }

  private boolean isQuick(Worker worker) {
    if (worker.allowance == 0 && !worker.beingChecked && nanos.getAsLong() - worker.restedAt >= 0) {
      if (receipts < CROWD) {
        worker.allowance = 1;
      } else {
        checkHealth(worker);
      }
    }
    return worker.allowance > 0 && worker.unanswered < worker.allowance;
  }

  private void checkHealth(Worker worker) {
    worker.beingChecked = true;
    long askedAt = nanos.getAsLong();
    Futures.then(
        network.send(worker.endpoint, Request.get("/health"), Duration.ofNanos(silence())),
        (reply, _) -> checked(worker, askedAt, reply != null && reply.status() == 200));
  }

  private synchronized void checked(Worker worker, long askedAt, boolean ready) {
    long now = nanos.getAsLong();
    worker.beingChecked = false;
    worker.restedAt = now + 2 * FIRST_REST;
    worker.allowance = ready && now - askedAt < margin() ? 1 : 0;
  }

  /** One post to one worker. Its sender says what the reply was worth. */
  public final class Post {
    private final Worker worker;
    private final long sentAt;
    private final CompletableFuture<Response> reply;

    private Post(Worker worker, long sentAt, CompletableFuture<Response> sent) {
      this.worker = worker;
      this.sentAt = sentAt;
      this.reply = sent.whenComplete((_, _) -> answered());
    }

    public CompletableFuture<Response> reply() {
      return reply;
    }

    private void answered() {
      synchronized (WorkerChoice.this) {
        worker.unanswered--;
      }
    }

    /** Whether it is time to post elsewhere too. If so, its worker is avoided from now on. */
    public boolean isOvertaken() {
      synchronized (WorkerChoice.this) {
        boolean overtaken = newestServed - sentAt > margin();
        if (overtaken) {
          failed();
        }
        return overtaken;
      }
    }

    /** The reply was a checked receipt for this position. */
    public void served(long position) {
      synchronized (WorkerChoice.this) {
        rota.receipt(position);
        long took = nanos.getAsLong() - sentAt;
        if (!isOvertaken() && worker.allowance > 0) {
          worker.allowance = Math.min(UNLIMITED, worker.allowance + 1);
          worker.strikes = ++worker.goodPosts >= POSTS_TO_CLEAR ? 0 : worker.strikes;
        }
        // A very quick receipt is for a ballot that was on its way already.
        if (took >= usual / 2 && sentAt - newestServed > 0) {
          newestServed = sentAt;
        }
        long step = usual / 16;
        usual = Math.clamp(took > usual ? usual + step : usual - step, MS, MOST_SILENCE);
        receipts++;
      }
    }

    /** There was no reply, or a useless one. Posts that were in flight together count once. */
    public void failed() {
      synchronized (WorkerChoice.this) {
        if (sentAt - worker.struckAt > 0) {
          worker.struckAt = nanos.getAsLong();
          worker.restedAt = worker.struckAt + (FIRST_REST << worker.strikes);
          worker.strikes = Math.min(MAX_STRIKES, worker.strikes + 1);
          worker.goodPosts = 0;
          worker.allowance = 0;
        }
      }
    }
  }
}
