package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Answers workers' long polls, on a thread of its own so that no vote waits. */
final class FeedServer {
  /** The most entries in one feed: under 2 MB, even at one entry a batch. */
  static final int MAX_ENTRIES = 16_384;

  /** The most polls that may wait; a worker has one at a time. */
  static final int MAX_POLLS = 4096;

  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Poll(
      long from,
      long knownHeadSize,
      boolean wasReady,
      long deadline,
      CompletableFuture<Feed> feed) {
    boolean hasNews(SequencerCore.View view) {
      return from < view.size() || knownHeadSize < view.headSize() || wasReady != view.ready();
    }
  }

  private final FeedTail tail;
  private final List<Poll> polls = new ArrayList<>();
  private volatile SequencerCore.View view;
  private boolean closed;

  FeedServer(SequencerCore core, VouchedBatches vouched) {
    tail = new FeedTail((from, to) -> vouched.mark(core.batches(from, to)));
    view = core.view();
  }

  SequencerCore.View view() {
    return view;
  }

  synchronized void publish(SequencerCore.View latest) {
    SequencerCore.View old = view;
    view = latest;
    if (old.size() != latest.size()
        || old.headSize() != latest.headSize()
        || old.ready() != latest.ready()) {
      notifyAll();
    }
  }

  synchronized CompletableFuture<Feed> poll(long from, long knownHeadSize) {
    if (closed || polls.size() >= MAX_POLLS) {
      return CompletableFuture.failedFuture(
          closed ? stopped() : new IllegalStateException("too many feeds are waiting"));
    }
    CompletableFuture<Feed> feed = new CompletableFuture<>();
    polls.add(
        new Poll(from, knownHeadSize, view.ready(), System.nanoTime() + MAX_WAIT_NANOS, feed));
    notifyAll();
    return feed;
  }

  /** Serves until closed. However it ends, every poll that waits then fails. */
  void serve() throws InterruptedException {
    List<Poll> due = new ArrayList<>();
    try {
      while (awaitDue(due)) {
        answer(due, view);
        due.clear();
      }
    } finally {
      synchronized (this) {
        closed = true;
        due.addAll(polls);
        polls.clear();
      }
      due.forEach(poll -> poll.feed().completeExceptionally(stopped()));
    }
  }

  synchronized void close() {
    closed = true;
    notifyAll();
  }

  private synchronized boolean awaitDue(List<Poll> due) throws InterruptedException {
    while (!closed) {
      long now = System.nanoTime();
      polls.removeIf(poll -> (poll.hasNews(view) || poll.deadline() - now <= 0) && due.add(poll));
      if (!due.isEmpty()) {
        return true;
      }
      TimeUnit.NANOSECONDS.timedWait(
          this, polls.isEmpty() ? MAX_WAIT_NANOS : polls.getFirst().deadline() - now);
    }
    return false;
  }

  private void answer(List<Poll> due, SequencerCore.View now) {
    for (Poll poll : due) {
      List<Feed.Batch> batches =
          poll.from() >= now.size() ? List.of() : tail.from(poll.from(), now.size());
      if (batches.isEmpty() && poll.from() < now.size()) {
        poll.feed().completeExceptionally(new IllegalStateException("these entries await repair"));
        continue;
      }
      byte[] head = now.headSize() > poll.knownHeadSize() ? now.head() : new byte[0];
      poll.feed()
          .complete(
              new Feed(
                  poll.from(),
                  batches,
                  now.size(),
                  now.headSize(),
                  head,
                  now.ready(),
                  now.quorumSyncMs()));
    }
  }

  private static IllegalStateException stopped() {
    return new IllegalStateException("the sequencer has stopped");
  }
}
