package org.quorate.authority.counting;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.closing.LaterDeadlines;
import org.quorate.authority.identity.Authority;
import org.quorate.base.Futures;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.closing.SignatureList;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.tlog.ForkEvidence;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other counters and the workers what they remember, and has a step that cannot be undone
 * wait for their answers. For the counter's thread alone.
 */
public final class CounterWitnesses {
  private static final Logger LOG = LoggerFactory.getLogger(CounterWitnesses.class);

  /** The longest that a node which is not waited for delays an opening. */
  static final Duration LAST_CALL = Duration.ofSeconds(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Authority self;
  private final Network network;
  private final Duration patience;
  private final LongSupplier nanos;
  private final HeadComparer heads;
  private final LaterDeadlines later;
  private final Supplier<AddressBook> books;
  private final List<Endpoint> counters;

  private @Nullable Long sawBoard;

  /** Those with a question open. */
  private final Set<Endpoint> asked = ConcurrentHashMap.newKeySet();

  /** The time since this counter may last have missed a log. */
  private final class SinceGap {
    /** Those that have answered, or that a step has waited out. */
    final Set<Endpoint> settled = ConcurrentHashMap.newKeySet();

    /** For how long it has been asking the others. */
    final AskingTime asking = new AskingTime();
  }

  /** The time for which questions have been open. Each stays open for a {@link #TIMEOUT}. */
  private final class AskingTime {
    private @Nullable Long askedAt;
    private long waited;

    void asksNow() {
      long now = nanos.getAsLong();
      waited += askedAt == null ? 0 : Math.min(now - askedAt, TIMEOUT.toNanos());
      askedAt = now;
    }

    boolean isUp() {
      return waited >= patience.toNanos();
    }
  }

  /** Null if there was none. */
  private volatile @Nullable SinceGap gap;

  CounterWitnesses(
      Authority self,
      Network network,
      Duration patience,
      LongSupplier nanos,
      HeadComparer heads,
      LaterDeadlines later) {
    this.self = self;
    this.network = network;
    this.patience = patience;
    this.nanos = nanos;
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
   * This counter has not seen a working board for a time, so it may have missed a log. Any thread
   * may call it.
   */
  void noteGap() {
    gap = new SinceGap();
  }

  /** It has read the board. A long time since it last did, as in a paused process, is a gap. */
  void noteBoard() {
    long now = nanos.getAsLong();
    if (sawBoard != null && now - sawBoard > TIMEOUT.toNanos()) {
      noteGap();
    }
    sawBoard = now;
  }

  /** Asks every counter, and each worker not heard since the last gap. It does not wait. */
  void askAround() {
    SinceGap since = gap;
    if (since != null) {
      since.asking.asksNow();
    }
    Stream.concat(counters.stream(), unheard(all()).stream())
        .forEach(node -> askUnlessAsked(node, () -> {}));
  }

  /** Asks every counter and worker, for when the board cannot be read. It does not wait. */
  void askAll() {
    all().forEach(node -> Futures.then(ask(node, TIMEOUT), (_, _) -> {}));
  }

  /** Asks everyone afresh. The future ends within {@link #LAST_CALL}, and never fails. */
  CompletableFuture<Void> askOnceMore() {
    return Futures.gather(all().stream().map(node -> ask(node, LAST_CALL)).toList(), LAST_CALL);
  }

  /** For every other counter's answer to a question that is put from now on. */
  public Wait waitForCounters() {
    Set<Endpoint> heard = ConcurrentHashMap.newKeySet();
    return new Wait(
        () -> counters.stream().filter(node -> !heard.contains(node)).toList(), heard::add);
  }

  /**
   * For every counter and worker that has not been heard since the last gap, unless {@link
   * #askAround} has given them their time since then.
   */
  Wait waitForAll() {
    return new Wait(
        () -> {
          SinceGap since = gap;
          return since != null && since.asking.isUp() ? List.of() : unheard(all());
        },
        _ -> {});
  }

  /**
   * Counts the time for which questions to silent witnesses have been open. Nothing begins it
   * again, so a board that comes and goes cannot put a step off.
   */
  public final class Wait {
    private final Supplier<List<Endpoint>> silent;
    private final Consumer<Endpoint> onAnswer;
    private final AskingTime asking = new AskingTime();

    private Wait(Supplier<List<Endpoint>> silent, Consumer<Endpoint> onAnswer) {
      this.silent = silent;
      this.onAnswer = onAnswer;
    }

    /** Whether each has been heard, or the time is up. Otherwise it asks again. It never blocks. */
    public boolean isOver() {
      List<Endpoint> left = silent.get();
      if (left.isEmpty()) {
        return true;
      }
      asking.asksNow();
      if (!asking.isUp()) {
        left.forEach(node -> askUnlessAsked(node, () -> onAnswer.accept(node)));
        return false;
      }
      LOG.warn("going on without an answer from {}", left.stream().map(Endpoint::address).toList());
      SinceGap since = gap;
      if (since != null) {
        since.settled.addAll(left);
      }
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
    SinceGap since = gap;
    return since == null
        ? List.of()
        : nodes.stream().filter(node -> !since.settled.contains(node)).toList();
  }

  private void askUnlessAsked(Endpoint node, Runnable onAnswer) {
    if (asked.add(node)) {
      SinceGap since = gap;
      Futures.then(
          ask(node, TIMEOUT),
          (_, failure) -> {
            if (failure == null) {
              onAnswer.run();
              if (since != null) {
                since.settled.add(node);
              }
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
    Consumer<byte[]> takeHead = note -> heads.takeHead(node, note);
    return counters.contains(node)
        ? CompletableFuture.allOf(
            fetch(node, "/checkpoint", timeout, takeHead),
            fetch(node, "/evidence", timeout, heads::takeEvidence),

            // In this order, so that a time that was withdrawn never seems to stand.
            fetch(node, SignatureList.STORED_STANCES, timeout, later::takeStances)
                .thenCompose(_ -> fetch(node, SignatureList.PATH, timeout, later::takeList)))
        : fetch(node, "/" + SavedRecord.CHECKPOINT, timeout, takeHead);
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
