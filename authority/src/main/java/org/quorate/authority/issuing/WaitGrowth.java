package org.quorate.authority.issuing;

import java.util.ArrayDeque;
import java.util.Deque;

/** How fast a server's quoted wait has grown over the last quarter of a minute. For one thread. */
final class WaitGrowth {
  private static final long SPAN = 15_000;
  private static final long STEP = 1_000;

  private record Quote(long at, long waitMs) {}

  private final Deque<Quote> quotes = new ArrayDeque<>();

  /** In ms a second. A line that stands still quotes -1, and what went before is then forgotten. */
  int with(long waitMs, long now) {
    if (waitMs < 0) {
      quotes.clear();
      return 0;
    }
    if (quotes.isEmpty() || now - quotes.getLast().at >= STEP) {
      quotes.add(new Quote(now, waitMs));
    }
    while (now - quotes.getFirst().at > SPAN) {
      quotes.removeFirst();
    }
    return Math.clamp((waitMs - quotes.getFirst().waitMs) * 1000 / SPAN, -1_000_000, 1000);
  }
}
