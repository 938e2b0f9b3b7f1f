package org.quorate.replica.worker;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.quorate.base.DiskWatch;
import org.quorate.consensus.Digest;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Manifest;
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
  private final DiskWatch disk;
  private final BatchFetcher fetcher;
  private final BundleOwners owners;
  private final Set<Long> damaged = ConcurrentHashMap.newKeySet();

  /** {@code worker} counts from 0. */
  EntryFinder(
      Manifest manifest,
      PeerPorts peers,
      int worker,
      LogIndex log,
      BatchStore store,
      BundleFiles files,
      DiskWatch disk) {
    this.manifest = manifest.encode();
    this.peers = peers;
    this.worker = worker;
    this.log = log;
    this.store = store;
    this.files = files;
    this.disk = disk;
    this.fetcher = new BatchFetcher(peers, worker);
    owners = new BundleOwners(manifest.definition());
  }

  BatchFetcher fetcher() {
    return fetcher;
  }

  /** The bundles whose files here were found damaged. Whoever repairs one removes it. */
  Set<Long> damaged() {
    return damaged;
  }

  boolean owns(long bundle) {
    return owners.in(peers.self(), bundle).contains(worker);
  }

  private boolean isFull(long bundle) {
    return (bundle + 1) * Tile.WIDTH <= log.tree().size();
  }

  /** Reads this worker's own file, and notes if it is damaged. */
  BundleAssembly inOwnFile(long from, long to) {
    BundleAssembly found = new BundleAssembly(log, from, to);
    byte[] file;
    try (var _ = disk.begin()) {
      if (to - from == 1 && isFull(found.bundle())) {
        found.offer(from, files.readEntry(from));
        if (found.isComplete()) {
          return found;
        }
      }
      file = isFull(found.bundle()) ? files.read(found.bundle()) : new byte[0];
    }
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

  boolean hasWholeFile(long bundle) {
    return inOwnFile(bundle * Tile.WIDTH, (bundle + 1) * Tile.WIDTH).isComplete();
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
      try (var _ = disk.begin()) {
        byte[] batch = store.get(source.digest());
        if (batch != null) {
          held.put(source.digest(), Batch.entriesOf(batch));
        }
      }
    }
    found.offerBatches(held);
    for (int owner : owners.in(peers.self(), found.bundle())) {
      Endpoint sibling = peers.worker(peers.self(), owner, 0);
      if (owner != worker && !peers.shunned(sibling)) {
        askOwner(sibling, found, fetcher, BatchFetcher.SILENCE);
      }
    }
    if (!found.isComplete()) {
      offer(found, fetcher.fromSiblings(found.missingBatches()));
    }
    askStandIns(peers.self(), found, fetcher, BatchFetcher.SILENCE);
    return found;
  }

  /**
   * Completes a gathering from other replicas, if it can.
   *
   * @param patience the most that one answer may take, however steadily it comes
   */
  BundleAssembly elsewhere(BundleAssembly found, Duration patience) {
    return elsewhere(found, fetcher, patience);
  }

  /** The same in a {@link SearchRace}, for a patience that may be long. It may return a copy. */
  BundleAssembly elsewhereInARace(BundleAssembly found, Duration patience)
      throws InterruptedException {
    BundleAssembly briefly = found.copy();
    return SearchRace.run(
        () -> elsewhere(found, patience),
        () -> elsewhere(briefly, fetcher.amongTheQuick(), SlowHolders.BRIEF),
        BundleAssembly::isComplete);
  }

  private BundleAssembly elsewhere(BundleAssembly found, BatchFetcher via, Duration patience) {
    boolean bundlesFirst = found.lacksMost();
    if (bundlesFirst) {
      askOtherOwners(found, via, patience);
    }
    if (!found.isComplete()) {
      offer(found, via.fetch(found.missingBatches(), patience));
    }
    if (!bundlesFirst) {
      askOtherOwners(found, via, patience);
    }
    for (int replica = 1; replica <= peers.count(); replica++) {
      if (replica != peers.self()) {
        askStandIns(replica, found, via, patience);
      }
    }
    if (!found.isComplete() && isFull(found.bundle())) {
      mendBundle(found, via, patience);
    }
    if (!found.isComplete()) {
      offer(found, via.mend(found.missingBatches(), patience));
    }
    return found;
  }

  private void mendBundle(BundleAssembly found, BatchFetcher via, Duration patience) {
    long first = found.bundle() * Tile.WIDTH;
    Request whole = Request.get(PeerProtocol.ENTRIES + first + "/" + (first + Tile.WIDTH));
    Map<Endpoint, Request> questions = new LinkedHashMap<>();
    for (int replica = 1; replica <= peers.count(); replica++) {
      ownersIn(replica, found).forEach(owner -> questions.put(owner, whole));
    }
    found.offerDamagedBundles(List.copyOf(via.askAll(questions, patience).values()));
  }

  private static void offer(BundleAssembly found, Map<Digest, Batch> batches) {
    Map<Digest, List<byte[]>> entries = new HashMap<>();
    batches.forEach((digest, batch) -> entries.put(digest, batch.entries()));
    found.offerBatches(entries);
  }

  private void askOtherOwners(BundleAssembly found, BatchFetcher via, Duration patience) {
    for (int replica : via.othersInTurn(other -> ownersIn(other, found).getFirst())) {
      ownersIn(replica, found).forEach(owner -> askOwner(owner, found, via, patience));
    }
  }

  /**
   * Any of the definition's workers may keep the bundle while its owners are down. An added one
   * never does.
   */
  private void askStandIns(int replica, BundleAssembly found, BatchFetcher via, Duration patience) {
    if (found.isComplete() || !isFull(found.bundle())) {
      return;
    }
    RollCall standIns =
        new RollCall(
            peers,
            IntStream.range(0, peers.keeperCount(replica))
                .filter(other -> !owners.in(replica, found.bundle()).contains(other))
                .filter(other -> replica != peers.self() || other != worker)
                .mapToObj(other -> peers.worker(replica, other, 0))
                .filter(standIn -> !peers.shunned(standIn))
                .toList());
    for (Endpoint next; !found.isComplete() && (next = standIns.next(patience)) != null; ) {
      askOwner(next, found, via, patience);
    }
  }

  private List<Endpoint> ownersIn(int replica, BundleAssembly found) {
    return owners.in(replica, found.bundle()).stream()
        .map(owner -> peers.worker(replica, owner, 0))
        .toList();
  }

  private void askOwner(Endpoint owner, BundleAssembly found, BatchFetcher via, Duration patience) {
    if (!found.isComplete() && isFull(found.bundle())) {
      Request request = Request.get(PeerProtocol.ENTRIES + found.from() + "/" + found.to());
      byte[] answer = via.ask(owner, request, patience);
      found.offerBundle(found.from(), answer);
      if (answer.length > 0 && !found.isComplete()) {
        peers.shun(owner);
      }
    }
  }
}
