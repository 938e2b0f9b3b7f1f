package org.quorate.replica.sequencer;

import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.tlog.TreeHead;

/**
 * The certified heads that counters and workers have saved. A replica cannot tell from its own disk
 * or clock that the whole board has gone back, so it goes on only once its log holds them all. Such
 * a head is on f + 1 honest disks, so a liar can only make it catch up. Thread-safe.
 */
public final class Witnesses {
  /** What a node, such as {@code authority-1}, has saved, and the note that certifies it. */
  public record Saved(String node, TreeHead head, byte[] note) {}

  private final Queue<Saved> unmatched = new ConcurrentLinkedQueue<>();
  private volatile boolean awaited = true;

  /** Takes a head whose signatures have been checked. */
  public void show(String node, TreeHead head, byte[] note) {
    unmatched.add(new Saved(node, head, note));
  }

  /** Says that each witness has answered, or has had its time. */
  public void stopWaiting() {
    awaited = false;
  }

  boolean areAwaited() {
    return awaited;
  }

  /** The largest head that the log does not hold, if there is one. One thread asks. */
  @Nullable Saved beyond(Predicate<TreeHead> log) {
    unmatched.removeIf(saved -> log.test(saved.head()));
    return unmatched.stream()
        .max(Comparator.comparingLong(saved -> saved.head().size()))
        .orElse(null);
  }
}
