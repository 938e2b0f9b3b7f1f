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
 * Asks the replica that the definition gives to this same organisation which ballots it has
 * verified. The links are pinned to that replica's key. Silence only means more work here.
 * Thread-safe.
 */
final class OwnReplica {
  /** It is near, and the answer is small. */
  static final Duration TIMEOUT = Duration.ofMillis(300);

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

  /** The leaf hashes, within a range of the log, that it vouches for. The future never fails. */
  CompletableFuture<Set<Hash>> verified(long from, long to) {
    Set<Hash> leaves = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    long now = System.nanoTime();
    List<Endpoint> workers = replica == 0 ? List.of() : books.get().publicPorts(replica);
    for (Endpoint worker : workers) {
      if (to - from >= (long) ENTRIES_PER_QUESTION * workers.size()
          && now - restsUntil.getOrDefault(worker, now) >= 0) {
        answers.add(
            network
                .send(worker, Request.get("/verified/" + from + "/" + to), TIMEOUT)
                .thenAccept(answer -> leaves.addAll(read(answer, to - from)))
                .exceptionally(_ -> rest(worker)));
      }
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> leaves);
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
