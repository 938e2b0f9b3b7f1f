package org.quorate.boardclient.health;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.Network;
import org.quorate.net.NodeFault;
import org.quorate.net.Request;
import org.quorate.net.Routes;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.definition.Manifest;

/**
 * Sends a {@link BoardProbe} through the board every second, for an authority, which can neither
 * post a ballot nor sign the close without it. It keeps to one worker while that works, and
 * otherwise asks one of every replica.
 */
public final class ProbeWatch implements Supplier<Health>, AutoCloseable {
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  /** The board counts as working for this long after a proof, and after this watch's start. */
  private static final Duration VALID = Duration.ofSeconds(3);

  private record Way(int replica, Endpoint worker) {}

  private final Network network;
  private final Definition definition;
  private final Supplier<AddressBook> books;
  private final BoardProbe probe;
  private final BoardHealth board;

  /** The first worker to give a proof since the last turn. */
  private final AtomicReference<@Nullable Way> working = new AtomicReference<>();

  /** For each replica, the election that it named last, and when. */
  private final Map<Integer, BoardHealth.Answer> answers = new ConcurrentHashMap<>();

  private volatile long provenAt = System.nanoTime();
  private volatile long answeredAt = provenAt;
  private volatile boolean closed;

  public ProbeWatch(Manifest manifest, Network network) {
    this.network = network;
    definition = manifest.definition();
    books = Directory.books(network, definition);
    probe = new BoardProbe(manifest);
    board = new BoardHealth(manifest);
    // Or hundreds of servers that start together would all call the same worker, and keep to it.
    int first = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    network.after(Duration.ZERO, () -> turn(first));
  }

  private void turn(long turn) {
    if (closed) {
      return;
    }
    network.after(EVERY, () -> turn(turn + 1));
    board.logChange(get());
    Way known = working.getAndSet(null);
    if (known != null) {
      ask(known);
      return;
    }
    for (int replica = 1; replica <= definition.replicas().size(); replica++) {
      ask(new Way(replica, books.get().publicPort(replica, turn)));
    }
  }

  private void ask(Way way) {
    var proven =
        probe.through(
            path ->
                network
                    .send(way.worker, Request.get(path), TIMEOUT)
                    .thenApply(
                        answer -> {
                          answeredAt = System.nanoTime();
                          String named = answer.headers().get(Routes.ELECTION_HEADER);
                          if (named != null) {
                            answers.put(
                                way.replica, new BoardHealth.Answer(System.nanoTime(), named));
                          }
                          return answer;
                        }));
    Futures.then(
        proven,
        (_, failure) -> {
          if (failure == null) {
            provenAt = System.nanoTime();
            working.compareAndSet(null, way);
          }
        });
  }

  /** Whether any worker has answered of late, if only to say that the board has no quorum. */
  public boolean reachesReplica() {
    return System.nanoTime() - answeredAt < TIMEOUT.toNanos();
  }

  @Override
  public Health get() {
    return board
        .election(answers.values())
        .and(
            System.nanoTime() - provenAt < VALID.toNanos()
                ? Health.READY
                : Health.of(
                    NodeFault.Kind.NO_BOARD,
                    "no probe has got through the board for %d s. It reaches no replica, or they have no quorum"
                        .formatted(VALID.toSeconds())));
  }

  @Override
  public void close() {
    closed = true;
  }
}
