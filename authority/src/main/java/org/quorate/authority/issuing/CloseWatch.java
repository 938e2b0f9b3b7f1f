package org.quorate.authority.issuing;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.base.Json;
import org.quorate.base.Waves;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.health.CountedDeadline;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.Proven;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.net.Routes;
import org.quorate.tlog.SignedHead;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the replicas in turn for the close entry and the latest extension, to keep {@link
 * VotingHours}. It serves their proofs as a replica does, for when the board is off.
 */
public final class CloseWatch {
  private static final Logger LOG = LoggerFactory.getLogger(CloseWatch.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Authority self;
  private final Network network;
  private final Supplier<AddressBook> books;
  private final VotingHours hours;
  private final BoardQuery board;

  /**
   * The worker of each replica that it asks first, modulo their number. It keeps to one while that
   * answers, so that its links do not grow with the workers.
   */
  private final List<AtomicLong> choices;

  private final AtomicReference<@Nullable SignedHead> highest = new AtomicReference<>();
  private volatile boolean followsHead;
  private int turn;

  public CloseWatch(Authority self, Network network, VotingHours hours) {
    this.self = self;
    this.network = network;
    this.books = Directory.books(network, self.definition());
    this.hours = hours;
    this.board = new BoardQuery(self.manifest(), network);
    this.turn = self.number();
    int seat = ThreadLocalRandom.current().nextInt();
    choices = self.definition().replicas().stream().map(_ -> new AtomicLong(seat)).toList();
  }

  public void addTo(Routes routes) {
    routes.get("/extension", _ -> proof(hours.extension()).now());
    routes.get("/close", _ -> proof(hours.close()).now());
  }

  private static Response proof(byte[] proven) {
    return proven.length == 0
        ? Response.text(404, "this server knows of none")
        : Response.ok(proven);
  }

  /**
   * Asks the next f + 1 replicas, of which one is honest, without waiting. Call it from one timer.
   */
  public void poll() {
    for (int i = 0; i <= self.definition().faults() && hours.closed() == null; i++) {
      turn = 1 + turn % self.definition().replicas().size();
      ask(turn);
    }
  }

  /** From now on it asks for the workers' heads too. Returns what gives the highest. */
  public Supplier<Optional<SignedHead>> followHead() {
    followsHead = true;
    return () -> Optional.ofNullable(highest.get());
  }

  private void takeHead(Response reply) {
    SignedHead known = highest.get();
    if (known == null || !Arrays.equals(known.note(), reply.body())) {
      SignedHead shown = self.manifest().policy().verify(reply.body());
      highest.updateAndGet(last -> last == null || shown.size() > last.size() ? shown : last);
    }
  }

  /** Asks its own counter, which may have counted an extension while this server was down. */
  public void askCounter() {
    Endpoint counter = Endpoints.counter(self.definition(), self.number());
    var _ =
        network
            .send(counter, Request.get(CountedDeadline.PATH), TIMEOUT)
            .thenAccept(
                reply -> {
                  CountedDeadline counted = Json.read(reply.body(), CountedDeadline.class);
                  if (counted.election().equals(self.manifest().idHex())) {
                    hours.counterFound(counted.deadline());
                  }
                });
  }

  private void ask(int replica) {
    AtomicLong choice = choices.get(replica - 1);
    long first = choice.get();
    int workers = books.get().publicPorts(replica).size();
    Futures.then(
        Waves.first(
            workers,
            Waves.step(workers, TIMEOUT, TIMEOUT),
            network::after,
            rank -> ask(replica, first + rank)),
        (next, _) -> {
          if (next != null) {
            choice.compareAndSet(first, next);
          }
        });
  }

  /**
   * Gives the worker to ask at the next poll. A refusal is no cause to ask another at once: all
   * workers give one while the board has no quorum.
   */
  private CompletableFuture<Long> ask(int replica, long chosen) {
    Endpoint worker = books.get().publicPort(replica, chosen);
    var _ = ask(worker, "/extension", this::takeExtension);
    if (followsHead) {
      var _ = ask(worker, "/" + SavedRecord.CHECKPOINT, this::takeHead);
    }
    return ask(worker, "/close", this::takeClose)
        .thenApply(reply -> reply.status() == 200 || reply.status() == 404 ? chosen : chosen + 1);
  }

  private CompletableFuture<Response> ask(Endpoint worker, String path, Consumer<Response> take) {
    return network
        .send(worker, Request.get(path), TIMEOUT)
        .thenApply(
            reply -> {
              if (reply.status() == 200 || reply.status() == 203) {
                Thread.startVirtualThread(() -> check(reply, take));
              }
              return reply;
            });
  }

  private void takeClose(Response reply) {
    board.readClose(reply);
    hours.boardClosed(reply.body());
  }

  /** Every worker repeats the latest one, which is verified only once. */
  private void takeExtension(Response reply) {
    byte[] known = hours.extension();
    if (known.length == 0
        || !Arrays.equals(Proven.decode(known).entry(), Proven.decode(reply.body()).entry())) {
      hours.extendTo(board.readExtension(reply), reply.body());
    }
  }

  private static void check(Response reply, Consumer<Response> take) {
    try {
      take.accept(reply);
    } catch (RuntimeException e) {
      LOG.warn("a replica claims an entry that it cannot prove: {}", e.getMessage());
    }
  }
}
