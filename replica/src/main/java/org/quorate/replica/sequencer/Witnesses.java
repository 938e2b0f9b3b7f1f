package org.quorate.replica.sequencer;

import java.util.Comparator;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.tlog.TreeHead;

/**
 * The certified heads that authorities and workers have saved. A replica cannot tell from its own
 * disk or clock that the whole board has gone back, so it goes on only once its log holds them all.
 * Such a head is on f + 1 honest disks, so a liar can only make it catch up. Thread-safe.
 *
 * <p>A ballot needs t of the n authorities, so any n - t + 1 include one that was up for the last
 * ballot. A board that starts waits for that many with no limit, or for t if that is fewer, since t
 * must be enough to cast and to count.
 */
public final class Witnesses {
  /** What a node, such as {@code authority-1}, has saved, and the note that certifies it. */
  public record Saved(String node, TreeHead head, byte[] note) {}

  private final Queue<Saved> unmatched = new ConcurrentLinkedQueue<>();
  private final Set<Integer> answered = ConcurrentHashMap.newKeySet();
  private final int threshold;
  private final int needed;
  private volatile boolean awaited = true;

  /** For an election with so many authorities, of which {@code threshold} finish the count. */
  public Witnesses(int authorities, int threshold) {
    this.threshold = threshold;
    needed = Math.min(threshold, authorities - threshold + 1);
  }

  /** Notes that an authority has shown its head, or has said that it has none. */
  public void heardAuthority(int number) {
    answered.add(number);
  }

  /**
   * How many more authorities must answer. Those that have opened the log may have erased their
   * keys since, so a log with enough openings for a result needs none.
   */
  int authoritiesAwaited(int authoritiesOpened) {
    return authoritiesOpened >= threshold ? 0 : Math.max(0, needed - answered.size());
  }

  /** What a replica's health and log say meanwhile. */
  public static String awaiting(int authorities) {
    return ("it waits for %d more %s to show the log's head, since the whole board has started and"
            + " may have gone back. Start the authorities: the counter of each, or all its servers")
        .formatted(authorities, authorities == 1 ? "authority" : "authorities");
  }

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
