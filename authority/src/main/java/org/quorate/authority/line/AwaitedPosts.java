package org.quorate.authority.line;

import java.util.SortedMap;
import java.util.TreeMap;

/** The ballots with a server's own seal that await the board, and what they say of its speed. */
public final class AwaitedPosts {
  /** A post that has waited this long takes a seat, so a slow board slows the door. */
  private static final int LATE = 1_000;

  /**
   * Some ballots never get an answer, such as an inactive spare's. So a ballot is no sign of a slow
   * board once one that was posted this much later is answered.
   */
  private static final int OVERTAKEN = 2_000;

  /** The slowest receipt is remembered for one or two such periods. */
  private static final int PERIOD = 1_000;

  /** How many were posted at each time. */
  private final TreeMap<Long, Integer> posts = new TreeMap<>();

  private long answeredAt = Long.MIN_VALUE / 2;

  /** When the newest ballot that has its answer was posted. */
  private long newestAnswered = Long.MIN_VALUE;

  private long periodBegan = Long.MIN_VALUE / 2;
  private long slowest;
  private long slowestBefore;

  public void posting(long now) {
    posts.merge(now, 1, Integer::sum);
  }

  /** The ballot that was posted at {@code since} has its answer, or its member has left. */
  public void posted(long since, boolean answered, long now) {
    boolean counted = posts.containsKey(since);
    posts.computeIfPresent(since, (_, count) -> count == 1 ? null : count - 1);
    if (answered) {
      posts.headMap(since - OVERTAKEN).clear();
      newestAnswered = Math.max(newestAnswered, since);
      answeredAt = now;
      if (now - periodBegan >= PERIOD) {
        slowestBefore = now - periodBegan < 2 * PERIOD ? slowest : 0;
        slowest = 0;
        periodBegan = now;
      }
      slowest = Math.max(slowest, counted ? now - since : 0);
    }
  }

  public int late(long now) {
    SortedMap<Long, Integer> late = posts.headMap(now - LATE, true);
    return late.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Whether the board has answered nothing for as long as makes a post late, while one waited. */
  public boolean isBoardStalled(long now) {
    return Math.min(delay(now), now - answeredAt) >= LATE;
  }

  /** The slowest of the latest receipts, or the board's delay just now if that is more. */
  public int boardMs(long now) {
    return Math.clamp(Math.max(delay(now), Math.max(slowest, slowestBefore)), 0, Integer.MAX_VALUE);
  }

  /** The wait of the oldest post that no later one has passed. */
  private long delay(long now) {
    Long oldest = posts.higherKey(newestAnswered);
    return oldest == null ? 0 : now - oldest;
  }
}
