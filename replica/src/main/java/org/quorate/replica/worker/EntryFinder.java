package org.quorate.replica.worker;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.quorate.client.addresses.Endpoints;
import org.quorate.consensus.Digest;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.replica.worker.EntrySources.Source;
import org.quorate.tlog.Tile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds logged entries, nearest place first: this worker's bundle and batches, then its siblings',
 * then other replicas'. Calls block. Thread-safe.
 */
final class EntryFinder {
  private static final Logger LOG = LoggerFactory.getLogger(EntryFinder.class);

  private final byte[] manifest;
  private final PeerPorts peers;
  private final int worker;
  private final LogIndex log;
  private final BatchStore store;
  private final BundleFiles files;
  private final BatchFetcher fetcher;
  private final Set<Long> damaged = ConcurrentHashMap.newKeySet();

  /** {@code worker} counts from 0. */
  EntryFinder(Replica replica, int worker, LogIndex log, BatchStore store, BundleFiles files) {
    this.manifest = replica.manifest().encode();
    this.peers = replica.peers();
    this.worker = worker;
    this.log = log;
    this.store = store;
    this.files = files;
    this.fetcher = new BatchFetcher(peers, worker);
  }

  BatchFetcher fetcher() {
    return fetcher;
  }

  /** The bundles whose files here were found damaged. Whoever repairs one removes it. */
  Set<Long> damaged() {
    return damaged;
  }

  boolean owns(long bundle) {
    return ownerIn(peers.self(), bundle) == worker;
  }

  private int ownerIn(int replica, long bundle) {
    return Endpoints.bundleOwner(replica, peers.keeperCount(replica), bundle);
  }

  private boolean isFull(long bundle) {
    return (bundle + 1) * Tile.WIDTH <= log.tree().size();
  }

  /** Reads this worker's own file, and notes if it is damaged. */
  BundleAssembly inOwnFile(long from, long to) {
    BundleAssembly found = new BundleAssembly(log, from, to);
    byte[] file = isFull(found.bundle()) ? files.read(found.bundle()) : new byte[0];
    if (file.length > 0 && files.isKnownGood(found.bundle(), file)) {
      found.takeFrom(file);
      return found;
    }
    found.offerBundle(found.bundle() * Tile.WIDTH, file);
    boolean right = to - from == Tile.WIDTH ? found.cameWholeFrom(file) : found.isComplete();
    if (right && to - from == Tile.WIDTH) {
      files.checked(found.bundle(), file);
    }
    if (!right && file.length > 0 && damaged.add(found.bundle())) {
      LOG.warn("bundle {} is damaged, and will be fetched again", found.bundle());
    }
    return found;
  }

  /** Looks within this replica only. */
  BundleAssembly nearby(long from, long to) {
    BundleAssembly found = inOwnFile(from, to);
    found.offer(0, manifest);
    if (found.isComplete()) {
      return found;
    }
    Map<Digest, List<byte[]>> held = new HashMap<>();
    for (Source source : found.missingBatches()) {
      byte[] batch = store.get(source.digest());
      if (batch != null) {
        held.put(source.digest(), Batch.entriesOf(batch));
      }
    }
    found.offerBatches(held);
    if (!owns(found.bundle()) && !peers.shunned(owner(peers.self(), found))) {
      askOwner(peers.self(), found, BatchFetcher.SILENCE);
    }
    if (!found.isComplete()) {
      offer(found, fetcher.fromSiblings(found.missingBatches()));
    }
    return found;
  }

  /**
   * Completes a gathering from other replicas, if it can.
   *
   * @param patience the most that one answer may take, however steadily it comes
   */
  BundleAssembly elsewhere(BundleAssembly found, Duration patience) {
    boolean bundlesFirst = found.lacksMost();
    if (bundlesFirst) {
      askOtherOwners(found, patience);
    }
    if (!found.isComplete()) {
      offer(found, fetcher.fetch(found.missingBatches(), patience));
    }
    if (!bundlesFirst) {
      askOtherOwners(found, patience);
    }
    if (!found.isComplete() && isFull(found.bundle())) {
      mendBundle(found, patience);
    }
    if (!found.isComplete()) {
      offer(found, fetcher.mend(found.missingBatches(), patience));
    }
    return found;
  }

  private void mendBundle(BundleAssembly found, Duration patience) {
    long first = found.bundle() * Tile.WIDTH;
    List<Endpoint> owners =
        IntStream.rangeClosed(1, peers.count()).mapToObj(one -> owner(one, found)).toList();
    Request whole = Request.get(PeerProtocol.ENTRIES + first + "/" + (first + Tile.WIDTH));
    found.offerDamagedBundles(fetcher.askAll(owners, whole, patience));
  }

  private static void offer(BundleAssembly found, Map<Digest, Batch> batches) {
    Map<Digest, List<byte[]>> entries = new HashMap<>();
    batches.forEach((digest, batch) -> entries.put(digest, batch.entries()));
    found.offerBatches(entries);
  }

  private void askOtherOwners(BundleAssembly found, Duration patience) {
    int first = ThreadLocalRandom.current().nextInt(peers.count());
    Deque<Integer> untried = new ArrayDeque<>();
    IntStream.range(0, peers.count())
        .map(i -> (first + i) % peers.count() + 1)
        .filter(replica -> replica != peers.self())
        .forEach(untried::add);
    while (!found.isComplete() && !untried.isEmpty()) {
      int next =
          untried.stream()
              .filter(replica -> !peers.shunned(owner(replica, found)))
              .findFirst()
              .orElse(untried.getFirst());
      untried.remove(next);
      askOwner(next, found, patience);
    }
  }

  private Endpoint owner(int replica, BundleAssembly found) {
    return peers.worker(replica, ownerIn(replica, found.bundle()), 0);
  }

  private void askOwner(int replica, BundleAssembly found, Duration patience) {
    if (!found.isComplete() && isFull(found.bundle())) {
      Endpoint owner = owner(replica, found);
      Request request = Request.get(PeerProtocol.ENTRIES + found.from() + "/" + found.to());
      byte[] answer = fetcher.await(owner, fetcher.ask(owner, request), patience);
      found.offerBundle(found.from(), answer);
      if (answer.length > 0 && !found.isComplete()) {
        peers.shun(owner);
      }
    }
  }
}
