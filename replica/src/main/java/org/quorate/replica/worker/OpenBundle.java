package org.quorate.replica.worker;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.reading.DownloadWindow;
import org.quorate.consensus.Digest;
import org.quorate.replica.worker.EntrySources.Source;
import org.quorate.tlog.Tile;

/**
 * Keeps every batch of the bundle that is not full yet, whatever its lane. That bundle may stay
 * open for long, and after the close it does for good. One thread calls {@link #step}.
 */
final class OpenBundle {
  /** A batch gets this long to arrive in the usual way, and a failed search this long a rest. */
  private static final long WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** When all was last found anew: the store's losses by then, and the bundle's first position. */
  private record Whole(int losses, long from) {}

  private final LogIndex log;
  private final BatchStore store;
  private final BatchWriter writer;
  private final BatchFetcher fetcher;
  private final DownloadWindow window = new DownloadWindow();
  private long sizeAtLastLook;
  private long lookAt = System.nanoTime();
  private volatile int missing;
  private volatile @Nullable Whole whole;

  OpenBundle(LogIndex log, BatchStore store, BatchWriter writer, BatchFetcher fetcher) {
    this.log = log;
    this.store = store;
    this.writer = writer;
    this.fetcher = fetcher;
  }

  /**
   * Call it often.
   *
   * @param indexCurrent whether the index has caught up with a quorum
   */
  void step(boolean indexCurrent) throws InterruptedException {
    boolean anew = indexCurrent && wholeFrom().isEmpty();
    if ((!anew || missing > 0) && System.nanoTime() - lookAt < 0) {
      return;
    }
    int losses = store.losses();
    long size = log.tree().size();
    long from = size - size % Tile.WIDTH;
    int left = fetch(from, anew ? size : sizeAtLastLook);
    if (left > 0 || anew) {
      whole = left > 0 ? null : new Whole(losses, from);
    }
    missing = left;
    sizeAtLastLook = size;
    lookAt = System.nanoTime() + WAIT_NANOS;
  }

  /** Returns how many batches it still lacks. */
  private int fetch(long from, long to) throws InterruptedException {
    Map<Digest, Source> lacking = new LinkedHashMap<>();
    long first = Math.max(1, from);
    for (Source source : first < to ? log.sources().between(first, to) : List.<Source>of()) {
      lacking.put(source.digest(), source);
    }
    if (keep(lacking, Map.of()) || keep(lacking, fetcher.fromSiblings(lacking.values()))) {
      return 0;
    }
    try (DownloadWindow.Slot slot = window.enter(0)) {
      List<Source> wanted = List.copyOf(lacking.values());
      Map<Digest, Batch> found =
          SearchRace.run(
              () -> fetcher.fetchOrMend(wanted, window.patience()),
              () -> fetcher.amongTheQuick().fetchOrMend(wanted, SlowHolders.BRIEF),
              some -> some.size() == wanted.size());
      // A search that ran out of time counts too, so that a later one gets more.
      slot.measure();
      keep(lacking, found);
    }
    return lacking.size();
  }

  /** Stores what was found, and tells whether nothing is lacking now. */
  private boolean keep(Map<Digest, Source> lacking, Map<Digest, Batch> found) {
    if (!found.isEmpty()) {
      writer.put(lacking.keySet().stream().map(found::get).filter(Objects::nonNull).toList());
    }
    lacking.keySet().removeIf(store::has);
    return lacking.isEmpty();
  }

  /** How many batches the latest search failed to find. */
  int missing() {
    return missing;
  }

  /**
   * The position from which it has held the log's entries, unless it has not yet found them all
   * since the start or since the store lost one. Bundles must cover what lies below.
   */
  OptionalLong wholeFrom() {
    Whole found = whole;
    return found != null && found.losses() == store.losses()
        ? OptionalLong.of(found.from())
        : OptionalLong.empty();
  }
}
