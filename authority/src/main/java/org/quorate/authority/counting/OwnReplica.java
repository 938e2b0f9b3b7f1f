package org.quorate.authority.counting;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.addresses.Directory;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.Hash;

/**
 * Asks the replica that the definition gives to this same organisation which ballots it vouches
 * for. The links are pinned to that replica's key. Silence only means more work here. Thread-safe.
 */
final class OwnReplica {
  /** How long a fetched range waits. The replica is near, and the answer is small. */
  static final Duration PATIENCE = Duration.ofMillis(300);

  /** Only a worker that is silent for this long rests. A busy machine costs just the one range. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration REST = Duration.ofSeconds(5);

  /** A question to a worker costs about as much as verifying this many ballots saves. */
  private static final int ENTRIES_PER_QUESTION = 8;

  private final Network network;
  private final Supplier<AddressBook> books;
  private final int replica;
  private final Map<Endpoint, Long> restsUntil = new ConcurrentHashMap<>();

  OwnReplica(Authority self, Network network) {
    this.network = network;
    this.books = Directory.books(network, self.definition());
    this.replica = self.definition().ownReplica(self.number());
  }

  /** The leaf hashes that it has vouched for so far. There are no more once {@code done} is. */
  record Answer(Set<Hash> leaves, CompletableFuture<Void> done) {
    static Answer none() {
      return new Answer(Set.of(), CompletableFuture.completedFuture(null));
    }
  }

  /**
   * Asks about a range of the log. On a healthy board any one worker knows nearly all of them, so
   * the others are asked only for a rest.
   */
  Answer verified(long from, long to) {
    Set<Hash> leaves = ConcurrentHashMap.newKeySet();
    long now = System.nanoTime();
    List<Endpoint> workers =
        (replica == 0 ? List.<Endpoint>of() : books.get().publicPorts(replica))
            .stream().filter(worker -> now - restsUntil.getOrDefault(worker, now) >= 0).toList();
    int first = Math.min(1, workers.size());
    return new Answer(
        leaves,
        askIfWorthIt(workers.subList(0, first), from, to, leaves)
            .thenCompose(
                _ -> askIfWorthIt(workers.subList(first, workers.size()), from, to, leaves)));
  }

  private CompletableFuture<Void> askIfWorthIt(
      List<Endpoint> workers, long from, long to, Set<Hash> leaves) {
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    if (to - from - leaves.size() >= (long) ENTRIES_PER_QUESTION * workers.size()) {
      for (Endpoint worker : workers) {
        answers.add(
            network
                .send(worker, Request.get("/verified/" + from + "/" + to), TIMEOUT)
                .thenAccept(answer -> leaves.addAll(read(answer, to - from)))
                .exceptionally(_ -> rest(worker)));
      }
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
  }

  private static List<Hash> read(Response answer, long most) {
    if (answer.status() != 200 || answer.body().length > most * Hash.SIZE) {
      throw new IllegalArgumentException("not a list of leaf hashes");
    }
    return Hash.split(answer.body());
  }

  private @Nullable Void rest(Endpoint worker) {
    restsUntil.put(worker, System.nanoTime() + REST.toNanos());
    return null;
  }
}
