package org.quorate.boardclient.reading;

import java.time.Duration;

/**
 * How much a reader asks for at once. It starts small, and doubles while an answer takes less than
 * a second more than the quickest did. So a request is short on a link of any speed, and the time
 * that all answers take alike, as a round trip does, is not held against it. Thread-safe.
 */
final class Portion {
  private static final long MORE_NANOS = Duration.ofSeconds(1).toNanos();

  private final int least;
  private final int most;
  private int size;
  private long quickest = Long.MAX_VALUE;

  Portion(int least, int most) {
    this.least = least;
    this.most = most;
    size = least;
  }

  synchronized int size() {
    return size;
  }

  /** Notes that so much has come, in that time. */
  synchronized void came(int amount, long nanos) {
    quickest = Math.min(quickest, nanos);
    if (amount >= size && nanos - quickest < MORE_NANOS) {
      size = Math.min(2 * size, most);
    }
  }

  /** The link may have changed. */
  synchronized void startAgain() {
    size = least;
    quickest = Long.MAX_VALUE;
  }
}
