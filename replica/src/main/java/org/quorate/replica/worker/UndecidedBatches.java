package org.quorate.replica.worker;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.quorate.base.AwaitingRepair;
import org.quorate.base.Futures;
import org.quorate.base.Overloaded;
import org.quorate.base.Require;
import org.quorate.base.TokenBucket;
import org.quorate.consensus.Digest;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.worker.Admission.Candidate;
import org.quorate.replica.worker.Admission.Verdict;

/**
 * An ack binds for as long as its certificate can be ordered, and a disk cannot tell what it once
 * signed for. So after each start, and after losing a batch, a worker of the definition copies the
 * undecided batches of enough others to make a quorum with its own. While at most f replicas are
 * faulty, this one among them, one of those is an honest signer of any certificate that this one
 * signed.
 */
final class UndecidedBatches {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration RETRY = Duration.ofMillis(200);

  /**
   * Outlasts the longest answer that never stalls. Each other replica is asked on a thread of its
   * own, so one that is slow on purpose holds up nobody.
   */
  private static final Duration WHILE_IT_FLOWS = Duration.ofHours(2);

  private final PeerPorts peers;
  private final int worker;
  private final int quorum;
  private final LogIndex log;
  private final BatchStore store;
  private final BatchWriter writer;
  private final BatchFetcher fetcher;
  private final Admission admission;

  /** What each other replica may have this worker copy: more than f liars can leave with one. */
  private final List<TokenBucket> allowances;

  /** The store's losses when the latest complete copying began. */
  private volatile int copiedAtLosses = -1;

  /** {@code worker} counts from 0. */
  UndecidedBatches(
      Replica replica,
      int worker,
      LogIndex log,
      BatchStore store,
      BatchWriter writer,
      Admission admission) {
    this.peers = replica.peers();
    this.worker = worker;
    this.quorum = replica.committee().quorum();
    this.log = log;
    this.store = store;
    this.writer = writer;
    this.fetcher = new BatchFetcher(peers, worker);
    this.admission = admission;
    long most = (replica.committee().faults() + 1) * Quota.BURST_BYTES;
    allowances =
        Stream.generate(() -> Quota.bucket(most, System::nanoTime)).limit(peers.count()).toList();
  }

  /** An added worker owes none, since the definition's hold all that their replica signed for. */
  boolean areCopied() {
    return worker >= peers.keeperCount(peers.self()) || copiedAtLosses == store.losses();
  }

  /** Blocks until enough replicas have given theirs. Call it while the index is current. */
  void copyFromOthers() throws InterruptedException {
    if (areCopied()) {
      return;
    }
    int losses = store.losses();
    CountDownLatch lacking = new CountDownLatch(quorum - 1);
    AtomicReference<RuntimeException> failure = new AtomicReference<>();
    CompletableFuture<Boolean> over = new CompletableFuture<>();
    // Those that lose the race end by themselves: an interrupt would close the store's files.
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int replica : IntStream.rangeClosed(1, peers.count()).toArray()) {
        threads.execute(
            () -> {
              try {
                if (replica != peers.self() && copyFromReplica(replica, over)) {
                  lacking.countDown();
                }
                if (lacking.getCount() == 0) {
                  copiedAtLosses = losses;
                  over.complete(true);
                }
              } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
              } catch (RuntimeException e) {
                failure.set(e);
                over.complete(false);
              }
            });
      }
    }
    RuntimeException failed = failure.get();
    if (failed != null) {
      throw failed;
    }
  }

  /** Any of its workers may have stood in for another, so each of the definition's must answer. */
  private boolean copyFromReplica(int replica, CompletableFuture<?> over)
      throws InterruptedException {
    for (int keeper = 0; keeper < peers.keeperCount(replica); keeper++) {
      while (!copy(replica, keeper, over)) {
        if (over.isDone()) {
          return false;
        }
        Thread.sleep(RETRY);
      }
    }
    return true;
  }

  /** Makes up for each {@link SiblingCopy} that was meant for this worker and did not arrive. */
  void copyFromSiblings() {
    for (int sibling = 0; sibling < peers.workerCount(peers.self()); sibling++) {
      if (SiblingCopy.partners(peers, sibling).indexOf(worker) == 0) {
        var _ = copy(peers.self(), sibling, new CompletableFuture<>());
      }
    }
  }

  /** Tells whether this worker now holds all that one other lists. */
  private boolean copy(int replica, int index, CompletableFuture<?> over) {
    Endpoint holder = peers.worker(replica, index, 0);
    Digest after = Digest.ZERO;
    while (!over.isDone()) {
      List<Digest> page;
      try {
        Request next = Request.post(PeerProtocol.UNDECIDED, after.bytes());
        Response listed = Futures.awaitIo(peers.send(holder, next, PATIENCE), PATIENCE);
        Require.that(listed.status() == 200, "it is not ready");
        page = PeerProtocol.decodeDigests(listed.body());
      } catch (IOException | Overloaded | IllegalArgumentException e) {
        return false;
      }
      if (!fetch(replica, holder, page, over)) {
        return false;
      }
      if (page.size() < PeerProtocol.MAX_FETCH) {
        return true;
      }
      if (BatchStore.ORDER.compare(page.getLast(), after) <= 0) {
        return false;
      }
      after = page.getLast();
    }
    return false;
  }

  private boolean fetch(
      int replica, Endpoint holder, List<Digest> listed, CompletableFuture<?> over) {
    TokenBucket allowance = allowances.get(replica - 1);
    Duration patience = replica == peers.self() ? PATIENCE : WHILE_IT_FLOWS;
    Set<Digest> lacking = new LinkedHashSet<>(listed);
    lacking.removeIf(store::has);
    while (!lacking.isEmpty()) {
      if (over.isDone() || allowance.balance() <= 0) {
        return false;
      }
      Collection<Batch> given = fetcher.from(holder, lacking, patience, over).values();
      long cost = given.stream().mapToLong(Quota::costWhileUndecided).sum();
      if (given.isEmpty() || (replica != peers.self() && !allowance.trySpend(cost))) {
        return false;
      }
      try {
        writer.put(given.stream().filter(this::mayBeOrdered).toList());
      } catch (AwaitingRepair cannotScreen) {
        return false;
      }
      given.forEach(batch -> lacking.remove(batch.digest()));
    }
    return true;
  }

  /** One that is refused for now, as at the deadline, may have been signed for earlier. */
  private boolean mayBeOrdered(Batch batch) {
    return log.neededBelow(batch.header()) > 0
        && Candidate.allOf(batch).stream()
            .noneMatch(entry -> admission.screen(entry).kind() == Verdict.Kind.INVALID);
  }
}
