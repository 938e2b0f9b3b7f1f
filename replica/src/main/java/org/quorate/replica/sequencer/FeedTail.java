package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.List;

/**
 * The end of the log as feeds give it. All of a replica's workers ask for it, each at its own
 * moments, so a batch is read and marked only once. For one thread.
 */
final class FeedTail {
  /** Half a second at 30,000 a second, which is twice as long as a worker rests. */
  private static final int KEPT_ENTRIES = FeedServer.MAX_ENTRIES;

  /** Gives the entries from one position up to another, or up to damage. */
  interface Log {
    List<Feed.Batch> between(long from, long to);
  }

  private final Log log;
  private final List<Feed.Batch> batches = new ArrayList<>();
  private long start;
  private long end;

  FeedTail(Log log) {
    this.log = log;
  }

  /** As much of a log of that size as one feed holds. */
  List<Feed.Batch> from(long from, long size) {
    if (from < start || size - from > FeedServer.MAX_ENTRIES) {
      return log.between(from, Math.min(size, from + FeedServer.MAX_ENTRIES));
    }
    if (from > end) {
      batches.clear();
      start = from;
      end = from;
    }
    if (end < size) {
      for (Feed.Batch batch : log.between(end, size)) {
        batches.add(batch);
        end += batch.entries().size();
      }
    }
    List<Feed.Batch> found = new ArrayList<>();
    KeptEntries.slice(batches, end, from, size, found);
    trim();
    return found;
  }

  private void trim() {
    int old = 0;
    while (end - start > KEPT_ENTRIES) {
      start += batches.get(old++).entries().size();
    }
    batches.subList(0, old).clear();
  }
}
