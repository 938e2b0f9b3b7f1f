package org.quorate.authority.counting;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.quorate.authority.identity.Authority;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.addresses.Directory;
import org.quorate.client.addresses.Endpoints;
import org.quorate.client.reading.HeadTracker;
import org.quorate.client.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.TreeHead;

/**
 * Compares heads with the other nodes. Only what a board quorum signed is heeded, so a lying node
 * can neither fake a fork nor hold up an opening.
 */
public final class HeadComparer {
  /** The longest that a dead or stalling authority delays an opening. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Authority self;
  private final Network network;
  private final Supplier<AddressBook> books;
  private final HeadTracker heads;
  private final Policy policy;

  /** Certified heads not yet proven consistent with ours. Kept even if their source dies. */
  private final Map<TreeHead, SignedHead> unsettled = new ConcurrentHashMap<>();

  private volatile @Nullable ForkEvidence fork;

  public HeadComparer(Authority self, Network network, HeadTracker heads) {
    this.self = self;
    this.network = network;
    this.books = Directory.books(network, self.definition());
    this.heads = heads;
    this.policy = self.manifest().policy();
  }

  /** Asks every other authority for its head and its evidence. The future never fails. */
  CompletableFuture<Void> ask() {
    List<CompletableFuture<Void>> answers = new ArrayList<>();
    for (int other = 1; other <= self.parameters().authorities(); other++) {
      if (other != self.number()) {
        Endpoint counter = Endpoints.counter(self.definition(), other);
        answers.add(fetch(counter, "/checkpoint", this::takeHead));
        answers.add(fetch(counter, "/evidence", this::takeEvidence));
      }
    }
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Asks every worker for the head that it has saved. One that remembers more than the board shows
   * is not ready, and so serves no other. The future never fails.
   */
  CompletableFuture<Void> askWorkers() {
    return CompletableFuture.allOf(
        IntStream.rangeClosed(1, self.definition().replicas().size())
            .boxed()
            .flatMap(replica -> books.get().publicPorts(replica).stream())
            .map(worker -> fetch(worker, "/" + SavedRecord.CHECKPOINT, this::takeHead))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Offers the tracker every head heard so far; throws if one cannot be compared yet. */
  void settle() throws IOException {
    IOException failure = null;
    for (SignedHead head : List.copyOf(unsettled.values())) {
      try {
        heads.offer(head);
        unsettled.remove(head.head());
      } catch (IOException e) {
        failure = e; // Another head may still prove a fork.
      }
    }
    if (failure != null) {
      throw new IOException(
          "another node shows a certified head that no replica explains yet", failure);
    }
  }

  /** A fork that another authority found, verified here. */
  Optional<ForkEvidence> fork() {
    return Optional.ofNullable(fork);
  }

  private CompletableFuture<Void> fetch(Endpoint node, String path, Consumer<byte[]> take) {
    return network
        .send(node, Request.get(path), TIMEOUT)
        .thenAcceptAsync(
            response -> {
              if (response.status() == 200) {
                take.accept(response.body());
              }
            },
            Thread::startVirtualThread)
        .exceptionally(_ -> null); // Silence and nonsense alike prove nothing.
  }

  private void takeHead(byte[] note) {
    SignedHead head = policy.verify(note);
    unsettled.put(head.head(), head);
  }

  private void takeEvidence(byte[] file) {
    ForkEvidence evidence = ForkEvidence.verify(file, policy);
    if (evidence.isFork()) {
      fork = evidence;
    }
  }
}
