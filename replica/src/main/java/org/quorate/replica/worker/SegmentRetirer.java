package org.quorate.replica.worker;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.quorate.tlog.Tile;

/**
 * Deletes a worker's old batches once {@linkplain BundleCover bundles cover them}. A batch that the
 * log has not decided stays, since the worker has signed for it. For one thread.
 */
final class SegmentRetirer {
  private final LogIndex log;
  private final BatchStore store;
  private final LongSupplier coveredBelow;

  /** For each full segment, how far the replica must have settled for a look at it to pay. */
  private final Map<String, Long> dueAt = new HashMap<>();

  private final Set<String> damaged = new HashSet<>();

  SegmentRetirer(LogIndex log, BatchStore store, LongSupplier coveredBelow) {
    this.log = log;
    this.store = store;
    this.coveredBelow = coveredBelow;
  }

  /** Call it only while the index has caught up with a quorum. */
  void step() throws IOException {
    long size = log.tree().size();
    List<BatchStore.Segment> full = store.fullSegments();
    full.forEach(segment -> dueAt.putIfAbsent(segment.name(), size - size % Tile.WIDTH));
    for (BatchStore.Segment segment : full) {
      // Its remains may be all that is left of any entry that the log has by now.
      if (segment.log().isDamaged() && damaged.add(segment.name())) {
        dueAt.put(segment.name(), size);
      }
    }
    long settled = coveredBelow.getAsLong();
    for (BatchStore.Segment segment : full) {
      if (dueAt.getOrDefault(segment.name(), 0L) <= settled) {
        if (store.retire(segment, settled, batch -> log.neededBelow(batch.header()) > settled)) {
          dueAt.remove(segment.name());
        } else {
          dueAt.put(segment.name(), size + size / 8);
        }
      }
    }
  }
}
