package org.quorate.authority.counting;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.addresses.Directory;
import org.quorate.client.addresses.Endpoints;
import org.quorate.client.orders.SignatureList;
import org.quorate.client.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.tlog.ForkEvidence;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other counters and the workers what they remember. A counter that has restarted or lost
 * the board may have missed a log or an extension. So before a step that cannot be undone it waits
 * for each one that it has not heard since. For the counter's thread alone.
 */
final class CounterWitnesses {
  private static final Logger LOG = LoggerFactory.getLogger(CounterWitnesses.class);

  /** The longest that a node which is not waited for delays an opening. */
  static final Duration LAST_CALL = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Authority self;
  private final Network network;
  private final Duration patience;
  private final HeadComparer heads;
  private final LaterDeadlines later;
  private final Supplier<AddressBook> books;
  private final List<Endpoint> counters;

  private final AtomicLong gaps = new AtomicLong();

  /** Those with a question open. */
  private final Set<Endpoint> asked = ConcurrentHashMap.newKeySet();

  /** Those that have answered or been waited out since the last gap. Null if there was none. */
  private volatile @Nullable Set<Endpoint> settled;

  CounterWitnesses(
      Authority self,
      Network network,
      Duration patience,
      HeadComparer heads,
      LaterDeadlines later) {
    this.self = self;
    this.network = network;
    this.patience = patience;
    this.heads = heads;
    this.later = later;
    this.books = Directory.books(network, self.definition());
    this.counters =
        IntStream.rangeClosed(1, self.parameters().authorities())
            .filter(other -> other != self.number())
            .mapToObj(other -> Endpoints.counter(self.definition(), other))
            .toList();
  }

  /**
   * This counter has not seen a working board for a time, so what anyone said before is out of
   * date. Any thread may call it.
   */
  void noteGap() {
    gaps.incrementAndGet();
    settled = ConcurrentHashMap.newKeySet();
  }

  /** Asks every counter, and each worker not heard since the last gap. It does not wait. */
  void askAround() {
    Stream.concat(counters.stream(), unheard(all()).stream()).forEach(this::askUnlessAsked);
  }

  /** Asks everyone afresh. The future ends within {@link #LAST_CALL}, and never fails. */
  CompletableFuture<Void> askOnceMore() {
    return Futures.gather(all().stream().map(node -> ask(node, LAST_CALL)).toList(), LAST_CALL);
  }

  /** Each gap begins it again, since operators may sign a later time in any outage. */
  Wait waitForCounters() {
    return new Wait(() -> counters, gaps::get);
  }

  /** Nothing begins it again, so a board that comes and goes cannot put the result off. */
  Wait waitForAll() {
    return new Wait(this::all, () -> 0);
  }

  /** A deadline that runs from when a witness is first found silent. */
  final class Wait {
    private final Supplier<List<Endpoint>> witnesses;
    private final LongSupplier attempt;
    private long beganIn = -1;
    private long began;

    private Wait(Supplier<List<Endpoint>> witnesses, LongSupplier attempt) {
      this.attempt = attempt;
      this.witnesses = witnesses;
    }

    /** Whether each has been heard, or the time is up. Otherwise it asks again. It never blocks. */
    boolean isOver() {
      List<Endpoint> silent = unheard(witnesses.get());
      if (silent.isEmpty()) {
        return true;
      }
      if (beganIn != attempt.getAsLong()) {
        beganIn = attempt.getAsLong();
        began = System.nanoTime();
      }
      if (System.nanoTime() - began < patience.toNanos()) {
        silent.forEach(CounterWitnesses.this::askUnlessAsked);
        return false;
      }
      LOG.warn(
          "going on without an answer from {}", silent.stream().map(Endpoint::address).toList());
      Objects.requireNonNull(settled).addAll(silent);
      return true;
    }
  }

  private List<Endpoint> all() {
    AddressBook book = books.get();
    Stream<Endpoint> workers =
        IntStream.rangeClosed(1, self.definition().replicas().size())
            .boxed()
            .flatMap(replica -> book.publicPorts(replica).stream());
    return Stream.concat(counters.stream(), workers).toList();
  }

  private List<Endpoint> unheard(List<Endpoint> nodes) {
    Set<Endpoint> done = settled;
    return done == null ? List.of() : nodes.stream().filter(node -> !done.contains(node)).toList();
  }

  private void askUnlessAsked(Endpoint node) {
    if (asked.add(node)) {
      Set<Endpoint> since = settled;
      Futures.then(
          ask(node, TIMEOUT),
          (_, failure) -> {
            if (failure == null && since != null) {
              since.add(node);
            }
            asked.remove(node);
          });
    }
  }

  /**
   * Fails unless the node answers every question. A worker that remembers more than the board shows
   * is not ready, and so serves no head but its saved one.
   */
  private CompletableFuture<Void> ask(Endpoint node, Duration timeout) {
    return counters.contains(node)
        ? CompletableFuture.allOf(
            fetch(node, "/checkpoint", timeout, heads::takeHead),
            fetch(node, "/evidence", timeout, heads::takeEvidence),
            fetch(node, SignatureList.PATH, timeout, later::takeList))
        : fetch(node, "/" + SavedRecord.CHECKPOINT, timeout, heads::takeHead);
  }

  private CompletableFuture<Void> fetch(
      Endpoint node, String path, Duration timeout, Consumer<byte[]> take) {
    return network
        .send(node, Request.get(path).allowingAnswerOf(ForkEvidence.MAX_BYTES), timeout)
        .thenAcceptAsync(
            response -> {
              switch (response.status()) {
                case 200 -> take.accept(response.body());
                case 404, 410 -> {}
                default -> throw new IllegalStateException("it cannot say yet");
              }
            },
            Thread::startVirtualThread);
  }
}
