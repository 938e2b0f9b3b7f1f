package org.quorate.voter.casting;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.net.Network;
import org.quorate.protocol.definition.Manifest;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.SignedHead;

/**
 * Compares the certified heads that receipts carry, off the voters' path. Heads of one size are
 * compared at once. Heads of different sizes need the board's tiles, so under load they are
 * sampled.
 */
final class ForkWatch implements AutoCloseable {

  /** Recent heads remembered by size: about a minute's worth at peak. */
  private static final int REMEMBERED = 4096;

  /** Heads queued for comparison. A lone voter sees fewer, so none of hers is skipped. */
  private static final int QUEUED = 16;

  private static final Duration BETWEEN_COMPARISONS = Duration.ofMillis(250);

  /** One file proves a fork; a few more may name more signers. */
  private static final int MAX_EVIDENCE = 16;

  private final Manifest manifest;
  private final PublicRecord record;
  private final HeadTracker tracker;
  private final ConcurrentSkipListMap<Long, SignedHead> bySize = new ConcurrentSkipListMap<>();
  private final BlockingQueue<SignedHead> queue = new ArrayBlockingQueue<>(QUEUED);
  private final List<ForkEvidence> evidence = new ArrayList<>();
  private final Thread comparer;

  ForkWatch(Manifest manifest, Network network) {
    this.manifest = manifest;
    record = PublicRecord.replicas(manifest.definition(), network);
    tracker = new HeadTracker(record, manifest, this::found);
    comparer = Thread.ofVirtual().name("fork-watch").start(this::compareQueued);
  }

  void saw(SignedHead head) {
    SignedHead known = bySize.putIfAbsent(head.size(), head);
    if (known == null) {
      var _ = queue.offer(head);
      if (bySize.size() > REMEMBERED) {
        bySize.pollFirstEntry();
      }
    } else if (!known.root().equals(head.root())) {
      found(ForkEvidence.atOneSize(known, head).withContext(manifest.encode()));
    }
  }

  /** Blocks while it compares the latest head seen with every replica's own. */
  void compareWithAllReplicas() throws IOException {
    var latest = bySize.lastEntry();
    if (latest != null) {
      tracker.offer(latest.getValue());
    }
    tracker.compareAll();
  }

  synchronized List<ForkEvidence> evidence() {
    return List.copyOf(evidence);
  }

  @Override
  public void close() {
    comparer.interrupt();
    record.close();
  }

  private synchronized void found(ForkEvidence found) {
    if (found.isFork()
        && evidence.size() < MAX_EVIDENCE
        && evidence.stream().noneMatch(known -> known.fileName().equals(found.fileName()))) {
      evidence.add(found);
    }
  }

  private void compareQueued() {
    try {
      while (true) {
        SignedHead head = queue.take();
        try {
          tracker.offer(head);
        } catch (IOException | RuntimeException notYet) {
          var _ = queue.offer(head);
        }
        Thread.sleep(BETWEEN_COMPARISONS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }
}
