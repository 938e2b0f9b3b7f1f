package org.quorate.replica.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.quorate.base.DiskWatch;
import org.quorate.boardclient.reading.BundleRoom;
import org.quorate.boardclient.reading.DownloadWindow;
import org.quorate.tlog.Tile;
import org.slf4j.LoggerFactory;

/**
 * Settles the log into bundles. Each full bundle that this worker owns is written once, from
 * batches or from peers, and again if it is damaged. So one loop serves a healthy worker, a wiped
 * one and a rotten disk. A file of an earlier run counts once it has been read and checked. One
 * thread calls {@link #step}.
 */
final class Bundler {
  /** A batch gets this long to arrive in the usual way, and a failed search this long a rest. */
  private static final long WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A pass that takes longer holds up every bundle that is not written yet. */
  private static final long LONG_PASS_NANOS = Duration.ofSeconds(3).toNanos();

  /** A bundle this far from the log's end is no longer on its way. */
  private static final int RECENT_BUNDLES = 512;

  /** A few bundles that went astray do not make a running worker unhealthy. */
  private static final int TOLERATED = 4;

  /** The files whose lengths {@link #checkFiles} looks at in one call. */
  private static final int FILES_PER_CHECK = 32;

  private final LogIndex log;

  private final BundleFiles files;
  private final EntryFinder finder;
  private final DiskWatch disk;
  private final Semaphore room;
  private final LongSupplier nanos;
  private final DownloadWindow window = new DownloadWindow();

  /** Bundles to keep that have no good file, and when other replicas may be asked for each. */
  private final NavigableMap<Long, Long> wanted = new ConcurrentSkipListMap<>();

  /** Those of them that other replicas have been asked for, or are about to be. */
  private final Set<Long> late = ConcurrentHashMap.newKeySet();

  /** Those of them that a search of every replica has failed to complete. */
  private final Set<Long> unfound = ConcurrentHashMap.newKeySet();

  /** Bundles that it keeps in their owners' place. */
  private final NavigableSet<Long> standIns = new ConcurrentSkipListSet<>();

  /** What {@link BundleCover} has decided since the last step. */
  private final Queue<Long> takenOn = new ConcurrentLinkedQueue<>();

  private final Queue<Long> handedBack = new ConcurrentLinkedQueue<>();

  private volatile long examined;
  private volatile long passBeganAt;
  private long nextToCheck;

  Bundler(
      LogIndex log,
      BundleFiles files,
      EntryFinder finder,
      DiskWatch disk,
      BundleRoom room,
      LongSupplier nanos) {
    this.nanos = nanos;
    passBeganAt = nanos.getAsLong();
    this.room = new Semaphore(room.bundles());
    this.log = log;
    this.files = files;
    this.finder = finder;
    this.disk = disk;
  }

  /** Call it often. */
  void step() throws IOException, InterruptedException {
    long now = nanos.getAsLong();
    passBeganAt = now;
    long full = log.tree().size() / Tile.WIDTH;
    for (long bundle = examined; bundle < full; bundle++) {
      if (finder.owns(bundle) && !finder.hasWholeFile(bundle)) {
        wanted.put(bundle, full - bundle <= RECENT_BUNDLES ? now + WAIT_NANOS : now);
      }
      examined = bundle + 1;
    }
    for (Long bundle; (bundle = takenOn.poll()) != null; ) {
      if (bundle < full && !standIns.contains(bundle)) {
        if (!finder.hasWholeFile(bundle)) {
          wanted.put(bundle, now + WAIT_NANOS);
        }
        standIns.add(bundle);
      }
    }
    for (Long bundle; (bundle = handedBack.poll()) != null; ) {
      standIns.remove(bundle);
      files.delete(bundle);
      forget(bundle);
    }
    finder.damaged().forEach(bundle -> wanted.putIfAbsent(bundle, now));
    settleWanted();
  }

  /** Has it write and keep a bundle that it does not own. Any thread may call this. */
  void standIn(long bundle) {
    takenOn.add(bundle);
  }

  /** Has it delete such a bundle. Any thread may call this. */
  void handBack(long bundle) {
    handedBack.add(bundle);
  }

  /** In order. */
  List<Long> standIns() {
    return List.copyOf(standIns);
  }

  /** The position below which every bundle that this worker keeps has been written. */
  long settledBelow() {
    long next = examined;
    Map.Entry<Long, Long> first = wanted.firstEntry();
    return Tile.WIDTH * (first == null ? next : Math.min(next, first.getKey()));
  }

  private void settleWanted() throws IOException, InterruptedException {
    long now = nanos.getAsLong();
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
          room.acquire();
          DownloadWindow.Slot slot = window.enter(bundle);
          threads.execute(
              () -> {
                try (slot) {
                  settle(bundle, askOthers, slot);
                } catch (IOException e) {
                  failure.set(e);
                } catch (InterruptedException stopping) {
                  Thread.currentThread().interrupt();
                } catch (UncheckedIOException e) {
                  failure.set(e.getCause());
                } catch (RuntimeException e) {
                  // It reads what peers have sent, which must not stop this process.
                  LoggerFactory.getLogger(Bundler.class)
                      .warn("cannot settle bundle {} yet: {}", bundle, e.toString());
                } finally {
                  room.release();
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

  private void settle(long bundle, boolean askOthers, DownloadWindow.Slot slot)
      throws IOException, InterruptedException {
    BundleAssembly found = finder.nearby(bundle * Tile.WIDTH, (bundle + 1) * Tile.WIDTH);
    if (!found.isComplete() && askOthers) {
      found = finder.elsewhereInARace(found, window.patience());
      slot.measure();
      wanted.put(bundle, nanos.getAsLong() + WAIT_NANOS);
    }
    if (found.isComplete()) {
      try (var _ = disk.begin()) {
        files.write(bundle, found.encode());
      }
      forget(bundle);
    } else if (askOthers) {
      unfound.add(bundle);
    }
  }

  private void forget(long bundle) {
    finder.damaged().remove(bundle);
    wanted.remove(bundle);
    late.remove(bundle);
    unfound.remove(bundle);
  }

  /** Bundles that this worker should hold and does not. */
  int behind() {
    int behind = late.size();
    if (nanos.getAsLong() - passBeganAt > LONG_PASS_NANOS) {
      // Only the next pass will look at what the log has gained meanwhile.
      behind =
          wanted.size()
              + (int)
                  LongStream.range(examined, log.tree().size() / Tile.WIDTH)
                      .filter(finder::owns)
                      .count();
    }
    return behind;
  }

  /** Whether a file is damaged or gone, or a search of every replica has failed. */
  boolean isDamaged() {
    return !finder.damaged().isEmpty() || !unfound.isEmpty();
  }

  /** Whether it holds its bundles below this position, and has no large gap after it. */
  boolean hasCaughtUp(long position) {
    return settledBelow() >= position && keepsUp();
  }

  boolean keepsUp() {
    return behind() <= TOLERATED;
  }

  /** Finds files that are gone or cut short, long before the scrub would. For one thread. */
  void checkFiles() {
    long count = examined;
    for (long i = 0; i < Math.min(count, FILES_PER_CHECK); i++) {
      long bundle = nextToCheck++ % count;
      if (holds(bundle) && !files.seemsWhole(bundle)) {
        finder.damaged().add(bundle);
      }
    }
  }

  /** Whether it keeps the bundle, and has written or checked its file. Any thread may ask. */
  boolean holds(long bundle) {
    // In this order, since a bundle is wanted before it is examined or stood in for.
    return bundle < examined
        && (finder.owns(bundle) || standIns.contains(bundle))
        && !wanted.containsKey(bundle);
  }

  /** Checks the file of one bundle, from any thread. Tells whether the log has that bundle. */
  boolean scrub(long bundle) {
    if (bundle >= examined) {
      return false;
    }
    if (holds(bundle) && !finder.hasWholeFile(bundle)) {
      finder.damaged().add(bundle);
    }
    return true;
  }
}
