package org.quorate.replica.worker;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import org.quorate.net.Endpoint;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.Tile;

/**
 * Deletes a worker's old batches once this replica has their entries in bundles. A batch that the
 * log has not decided stays, since the worker has signed for it. For one thread.
 */
final class SegmentRetirer {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final PeerPorts peers;
  private final int worker;
  private final LogIndex log;
  private final BatchStore store;
  private final LongSupplier settledHere;

  /** For each full segment, how far the replica must have settled for a look at it to pay. */
  private final Map<String, Long> dueAt = new HashMap<>();

  private final Set<String> damaged = new HashSet<>();

  SegmentRetirer(
      PeerPorts peers, int worker, LogIndex log, BatchStore store, LongSupplier settled) {
    this.peers = peers;
    this.worker = worker;
    this.log = log;
    this.store = store;
    this.settledHere = settled;
  }

  /** Call it only while the index has caught up with a quorum. */
  void step() throws IOException, InterruptedException {
    long size = log.tree().size();
    List<BatchStore.Segment> full = store.fullSegments();
    full.forEach(segment -> dueAt.putIfAbsent(segment.name(), size - size % Tile.WIDTH));
    for (BatchStore.Segment segment : full) {
      // Its remains may be all that is left of any entry that the log has by now.
      if (segment.log().isDamaged() && damaged.add(segment.name())) {
        dueAt.put(segment.name(), size);
      }
    }
    if (dueAt.values().stream().allMatch(due -> due > settledHere.getAsLong())) {
      return;
    }
    long settled = settledInReplica();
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

  /** The least of the workers' own figures, or 0 if one of them does not answer. */
  private long settledInReplica() throws InterruptedException {
    long least = settledHere.getAsLong();
    for (int sibling = 0; sibling < peers.keeperCount(peers.self()); sibling++) {
      if (sibling != worker) {
        Endpoint endpoint = peers.worker(peers.self(), sibling, 0);
        try {
          Response answer = peers.send(endpoint, Request.get(PeerProtocol.SETTLED), TIMEOUT).get();
          least = Math.min(least, answer.status() == 200 ? Long.parseLong(answer.text()) : 0);
        } catch (ExecutionException e) {
          return 0;
        }
      }
    }
    return least;
  }
}
