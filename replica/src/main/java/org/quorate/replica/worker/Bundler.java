package org.quorate.replica.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntPredicate;
import org.quorate.client.reading.DownloadWindow;
import org.quorate.consensus.Digest;
import org.quorate.net.Health;
import org.quorate.replica.worker.EntrySources.Source;
import org.quorate.tlog.Tile;

/**
 * Settles the log into bundles. Each full bundle that this worker owns is written once, from
 * batches or from peers, and again if it is damaged. So one loop serves a healthy worker, a wiped
 * one and a rotten disk. It also fetches the batches of its lanes that no full bundle covers yet.
 * One thread calls {@link #step}.
 */
final class Bundler {
  /** A batch gets this long to arrive in the usual way, and a failed search this long a rest. */
  private static final long WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A bundle this far from the log's end is no longer on its way. */
  private static final int RECENT_BUNDLES = 512;

  /** A few bundles that went astray do not make a running worker unhealthy. */
  private static final int TOLERATED = 4;

  private final LogIndex log;
  private final BatchStore store;
  private final BundleFiles files;
  private final EntryFinder finder;
  private final IntPredicate ownLane;
  private final DownloadWindow window = new DownloadWindow();

  /** Owned bundles with no good file, and when other replicas may be asked for each. */
  private final NavigableMap<Long, Long> wanted = new ConcurrentSkipListMap<>();

  /** Those of them that other replicas have been asked for, or are about to be. */
  private final Set<Long> late = ConcurrentHashMap.newKeySet();

  /** Those of them that a search of every replica has failed to complete. */
  private final Set<Long> unfound = ConcurrentHashMap.newKeySet();

  private volatile long examined;
  private long sizeAtLastTail;
  private long tailAt = System.nanoTime();
  private long target = Long.MAX_VALUE;
  private volatile int missingBatches;
  private volatile boolean caughtUp;

  Bundler(
      LogIndex log, BatchStore store, BundleFiles files, EntryFinder finder, IntPredicate ownLane) {
    this.log = log;
    this.store = store;
    this.files = files;
    this.finder = finder;
    this.ownLane = ownLane;
  }

  /**
   * Call it often.
   *
   * @param indexCurrent whether the index has caught up with a quorum
   */
  void step(boolean indexCurrent) throws IOException, InterruptedException {
    long size = log.tree().size();
    if (indexCurrent) {
      target = Math.min(target, size);
    }
    long now = System.nanoTime();
    long full = size / Tile.WIDTH;
    for (long bundle = examined; bundle < full; bundle++) {
      if (finder.owns(bundle) && !files.has(bundle)) {
        boolean expected = full - bundle <= RECENT_BUNDLES && missingBatches == 0;
        wanted.put(bundle, expected ? now + WAIT_NANOS : now);
      }
    }
    examined = full;
    finder.damaged().forEach(bundle -> wanted.putIfAbsent(bundle, now));
    settleWanted();
    if (now - tailAt >= 0) {
      fetchTail(sizeAtLastTail);
      sizeAtLastTail = size;
      tailAt = System.nanoTime() + WAIT_NANOS;
    }
    if (!caughtUp && target <= size && settledBelow() >= Math.min(target, full * Tile.WIDTH)) {
      caughtUp = missingInTail(target).isEmpty();
    }
  }

  /** The position below which every bundle that this worker owns has been written. */
  long settledBelow() {
    long next = examined;
    Map.Entry<Long, Long> first = wanted.firstEntry();
    return Tile.WIDTH * (first == null ? next : Math.min(next, first.getKey()));
  }

  private void settleWanted() throws IOException, InterruptedException {
    long now = System.nanoTime();
    wanted.forEach(
        (bundle, askAt) -> {
          if (now - askAt >= 0) {
            late.add(bundle);
          }
        });
    AtomicReference<IOException> failure = new AtomicReference<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Map.Entry<Long, Long> next : wanted.entrySet()) {
        long bundle = next.getKey();
        boolean askOthers = now - next.getValue() >= 0;
        if (failure.get() == null && (askOthers || !late.contains(bundle))) {
          DownloadWindow.Slot slot = window.enter(bundle);
          threads.execute(
              () -> {
                try (slot) {
                  settle(bundle, askOthers, slot);
                } catch (IOException e) {
                  failure.set(e);
                } catch (UncheckedIOException e) {
                  failure.set(e.getCause());
                }
              });
        }
      }
    }
    IOException failed = failure.get();
    if (failed != null) {
      throw failed;
    }
  }

  private void settle(long bundle, boolean askOthers, DownloadWindow.Slot slot) throws IOException {
    BundleAssembly found = finder.nearby(bundle * Tile.WIDTH, (bundle + 1) * Tile.WIDTH);
    if (!found.isComplete() && askOthers) {
      finder.elsewhere(found, window.patience());
      slot.measure();
      wanted.put(bundle, System.nanoTime() + WAIT_NANOS);
    }
    if (found.isComplete()) {
      files.write(bundle, found.encode());
      finder.damaged().remove(bundle);
      wanted.remove(bundle);
      late.remove(bundle);
      unfound.remove(bundle);
    } else if (askOthers) {
      unfound.add(bundle);
    }
  }

  private void fetchTail(long to) throws IOException {
    Collection<Source> missing = missingInTail(to);
    if (!missing.isEmpty()) {
      Map<Digest, Batch> found = finder.fetcher().fetch(missing, window.patience());
      store.put(among(missing, found));
      missing = missingInTail(to);
    }
    if (!missing.isEmpty()) {
      store.put(among(missing, finder.fetcher().mend(missing, window.patience())));
    }
    missingBatches = missingInTail(to).size();
  }

  private static List<Batch> among(Collection<Source> wanted, Map<Digest, Batch> found) {
    return wanted.stream().map(one -> found.get(one.digest())).filter(Objects::nonNull).toList();
  }

  /** The batches of this worker's lanes, up to a position in the last bundle, that it lacks. */
  private Collection<Source> missingInTail(long to) {
    long size = log.tree().size();
    long from = Math.max(1, size - size % Tile.WIDTH);
    Map<Digest, Source> missing = new HashMap<>();
    for (Source source : from < to ? log.sources().between(from, to) : List.<Source>of()) {
      if (ownLane.test(source.lane()) && !store.has(source.digest())) {
        missing.put(source.digest(), source);
      }
    }
    return missing.values();
  }

  /** Bundles and batches that this worker should hold and does not. */
  int behind() {
    return late.size() + missingBatches;
  }

  /**
   * Not ready from a start until all that was missing is stored, nor with a large gap later, nor
   * while any ballot is nowhere to be found.
   */
  Health health() {
    if (finder.damaged().stream().anyMatch(late::contains)
        || !unfound.isEmpty()
        || missingBatches > 0) {
      return Health.damaged("stored ballots are damaged or missing, and no peer has sent them yet");
    }
    return caughtUp && late.size() <= TOLERATED
        ? Health.READY
        : Health.starting("it is fetching ballots that it lacks");
  }

  /** Checks the file of one bundle, from any thread. Tells whether the log has that bundle. */
  boolean scrub(long bundle) {
    if (bundle >= examined) {
      return false;
    }
    if (finder.owns(bundle)
        && !wanted.containsKey(bundle)
        && !finder.inOwnFile(bundle * Tile.WIDTH, (bundle + 1) * Tile.WIDTH).isComplete()) {
      finder.damaged().add(bundle);
    }
    return true;
  }
}
