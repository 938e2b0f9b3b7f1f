package org.quorate.replica.worker;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.replica.sequencer.Feed;
import org.quorate.tlog.Policy;
import org.quorate.tlog.SignedHead;

/** Keeps a worker's index up with its sequencer's feed. */
final class Follower {
  private static final Duration RETRY = Duration.ofMillis(100);

  /** How far a busy board's worker falls behind while no request waits on it. */
  private static final Duration IDLE_LAG = Duration.ofMillis(250);

  /** A busy board's feeds follow each other within this. */
  private static final Duration ROUND = Duration.ofMillis(40);

  private final Policy policy;
  private final Ordering ordering;
  private final LogIndex log;
  private final WorkerStore store;
  private final Waiters waiters;
  private final Consumer<Feed.Batch> onCommit;
  private @Nullable SignedHead newest;
  private volatile boolean ready;
  private volatile int quorumSyncMs;
  private volatile long fedAt = System.nanoTime();
  private boolean level;

  Follower(
      Policy policy,
      Ordering ordering,
      LogIndex log,
      WorkerStore store,
      Waiters waiters,
      Consumer<Feed.Batch> onCommit) {
    this.onCommit = onCommit;
    this.policy = policy;
    this.ordering = ordering;
    this.log = log;
    this.store = store;
    this.waiters = waiters;
  }

  /** Whether the sequencer has caught up with a quorum, and this worker with it. */
  boolean ready() {
    return ready;
  }

  /** Whether a feed has come as lately as this worker takes them on a busy board. */
  boolean isFed() {
    return ready && System.nanoTime() - fedAt < (waiters.count() > 0 ? ROUND : IDLE_LAG).toNanos();
  }

  /** How long a sync takes at the slowest disk that a ballot of this worker's needs, or 0. */
  long syncMs() {
    return Math.max(quorumSyncMs, store.disk().syncMs());
  }

  /** One long poll. */
  void step() throws IOException, InterruptedException {
    Feed feed = null;
    try {
      feed = ordering.feed(log.tree().size(), newest == null ? 0 : newest.size()).get();
    } catch (ExecutionException | CancellationException e) {
      ready = false;
      Thread.sleep(RETRY);
    }
    if (feed != null) {
      fedAt = System.nanoTime();
      try (var _ = store.disk().begin()) {
        apply(feed);
      }
    }
    waiters.wake();
    if (waiters.count() > 0 || store.disk().syncMs() > 0) {
      try (var _ = store.disk().begin()) {
        store.saveOrder();
      }
    }
  }

  /**
   * A busy board has a commit and a head in every round, and each costs every worker a poll, a
   * check of signatures and a sync. A worker with no voters just now takes several rounds at once.
   */
  void restIfUnneeded() throws InterruptedException {
    if (ready && level) {
      waiters.awaitAny(IDLE_LAG);
    }
  }

  private void apply(Feed feed) throws IOException {
    quorumSyncMs = feed.syncMs();
    feed.batches().forEach(log::append);
    level = log.tree().size() >= feed.size();
    // History that is read at a start concerns no post or batch of this run.
    if (ready || level) {
      feed.batches().forEach(onCommit);
    }
    if (feed.head().length > 0) {
      newest = policy.verify(feed.head());
    }
    SignedHead served = log.head();
    boolean caughtUp = newest != null && newest.size() <= log.tree().size();
    if (newest != null && caughtUp && (served == null || served.size() < newest.size())) {
      store.certify(newest);
    }
    ready = feed.ready() && (ready || caughtUp);
  }
}
