package org.quorate.boardclient.journal;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.quorate.base.Futures;
import org.quorate.base.Require;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.journal.JournalAuthor;
import org.quorate.protocol.journal.JournalReply;
import org.quorate.protocol.journal.JournalRequest;
import org.quorate.protocol.journal.Transaction;
import org.quorate.protocol.journal.TransactionHeader;

/**
 * Requests to the counters about one journal. An answer that is not a well-signed reply counts as
 * none.
 *
 * @param encoder gives a request's bytes for one authority
 * @param patience how long one request may take
 */
record JournalCalls(
    JournalAuthor author,
    Network network,
    BiFunction<JournalRequest, Integer, byte[]> encoder,
    Duration patience) {

  /** Once a quorum has answered, the others get this long. One of them may know more. */
  static final Duration FOR_THE_SLOW = Duration.ofSeconds(3);

  Definition definition() {
    return author.manifest().definition();
  }

  int authorities() {
    return definition().authorities().size();
  }

  CompletableFuture<JournalReply> send(int authority, JournalRequest request) {
    Request post =
        Request.post(JournalRequest.PATH, encoder.apply(request, authority))
            .allowingAnswerOf(JournalRequest.MAX_BYTES);
    var sent = network.send(Endpoints.counter(definition(), authority), post, patience);
    return Futures.linked(
        sent,
        sent.thenApply(
            response -> {
              Require.that(response.status() == 200, "it gave no reply");
              return JournalReply.decode(author, response.body());
            }));
  }

  /**
   * Asks every authority, and returns the replies by its number.
   *
   * @param enough tells when the rest get only {@link #FOR_THE_SLOW}
   * @param settled tells when the rest need not be waited for at all
   */
  SortedMap<Integer, JournalReply> askAll(
      JournalRequest request,
      Predicate<Collection<JournalReply>> enough,
      Predicate<Collection<JournalReply>> settled)
      throws IOException {
    SortedMap<Integer, JournalReply> replies = new TreeMap<>();
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    List<CompletableFuture<?>> noted = new ArrayList<>();
    for (int j = 1; j <= authorities(); j++) {
      int authority = j;
      var sent = send(authority, request);
      noted.add(
          Futures.linked(
              sent,
              sent.thenAccept(
                  reply -> {
                    synchronized (replies) {
                      replies.put(authority, reply);
                      if (settled.test(replies.values())) {
                        over.complete(true);
                      } else if (enough.test(replies.values())) {
                        network.after(FOR_THE_SLOW, () -> over.complete(true));
                      }
                    }
                  })));
    }
    Futures.awaitAll(noted, patience, over);
    synchronized (replies) {
      return new TreeMap<>(replies);
    }
  }

  /** The end of the newest chain in these replies. */
  static Optional<TransactionHeader> newest(Collection<JournalReply> replies) {
    return replies.stream()
        .flatMap(reply -> reply.last().stream())
        .max(TransactionHeader.NEWEST_LAST);
  }

  static long witnesses(Collection<JournalReply> replies) {
    return replies.stream().filter(JournalReply::isWitness).count();
  }

  static boolean endsAt(JournalReply reply, TransactionHeader end) {
    return reply.last().filter(last -> last.hash().equals(end.hash())).isPresent();
  }

  /**
   * The transactions from one number up to a header, from any authority that reported it. Each one
   * that does not give them is taken out of the replies.
   */
  Optional<List<Transaction>> fetch(
      long from, TransactionHeader end, Map<Integer, JournalReply> replies) throws IOException {
    for (int authority : List.copyOf(replies.keySet())) {
      JournalReply reply = replies.get(authority);
      if (reply != null && endsAt(reply, end)) {
        Optional<List<Transaction>> chain = fetch(from, end, authority);
        if (chain.isPresent()) {
          return chain;
        }
        replies.remove(authority);
      }
    }
    return Optional.empty();
  }

  private Optional<List<Transaction>> fetch(long from, TransactionHeader end, int authority)
      throws IOException {
    List<Transaction> chain = new ArrayList<>();
    for (long next = from; next <= end.number(); next = from + chain.size()) {
      var sent = send(authority, new JournalRequest.Read(next));
      Futures.awaitAll(List.of(sent), patience);
      List<Transaction> page =
          Futures.answer(sent).map(JournalReply::transactions).orElse(List.of());
      if (page.isEmpty() || page.getFirst().header().number() != next) {
        return Optional.empty();
      }
      page.stream().limit(end.number() - next + 1).forEachOrdered(chain::add);
    }
    return Transaction.areLinked(chain) && chain.getLast().header().hash().equals(end.hash())
        ? Optional.of(chain)
        : Optional.empty();
  }
}
