package org.quorate.replica.worker;

import java.time.Duration;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.Item;
import org.quorate.tlog.Hash;

/**
 * The logged ballots whose proofs this very worker has checked since it started, or that its
 * sequencer says are vouched for. It tells the counter of its own organisation, which then need not
 * check them again. To have stored, signed for or logged a ballot is not enough, since that rests
 * on the word of too few organisations.
 */
final class VerifiedEntries {
  /** Followed by {@code from/to}. The answer is the leaf hashes of those in that range. */
  static final String ROUTE = "/verified/";

  private static final int MAX_RANGE = 4096;

  /** How long an answer waits for a worker that is behind the counter, as a resting one is. */
  private static final Duration CATCH_UP = Duration.ofMillis(250);

  private final LogIndex log;
  private final Waiters waiters;
  private final Predicate<Item> verified;
  private final Optional<Pin> ownAuthority;
  private final BitSet positions = new BitSet();

  VerifiedEntries(Replica replica, LogIndex log, Waiters waiters, Predicate<Item> verified) {
    this.waiters = waiters;
    this.log = log;
    this.verified = verified;
    Definition definition = replica.election().definition();
    ownAuthority =
        IntStream.rangeClosed(1, definition.authorities().size())
            .filter(j -> definition.ownReplica(j) == replica.peers().self())
            .mapToObj(j -> Pin.of(definition.authority(j).pin()))
            .findFirst();
  }

  /** Call it for each batch, once it is in the index. */
  synchronized void committed(Feed.Batch batch) {
    if (ownAuthority.isPresent()) {
      for (Feed.Entry entry : batch.entries()) {
        if (entry.item().kind() == Item.Kind.BALLOT
            && (batch.isVouched() || verified.test(entry.item()))) {
          positions.set((int) log.decidedAt(entry.item()));
        }
      }
    }
  }

  CompletableFuture<Response> answer(Request request) {
    if (ownAuthority.isEmpty() || !ownAuthority.get().equals(request.caller().pin())) {
      return Response.text(403, "only this organisation's own authority may ask that").now();
    }
    long[] range = PathNumbers.after(ROUTE, request, 2);
    if (range[1] < range[0] || range[1] - range[0] > MAX_RANGE || range[1] > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("name at most " + MAX_RANGE + " positions");
    }
    return waiters
        .awaitAtMost(CATCH_UP, () -> Math.max(0, range[1] - 1))
        .thenApply(_ -> leaves(range[0], range[1]));
  }

  private Response leaves(long from, long to) {
    BitSet within;
    synchronized (this) {
      within = positions.get((int) from, (int) to);
    }
    return Response.ok(
        Hash.join(within.stream().mapToObj(at -> log.tree().leaf(from + at)).toList()));
  }
}
