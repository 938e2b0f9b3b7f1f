package org.quorate.voter;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps one client's backlog from becoming the load. Each retry spends a token, and each success
 * earns a few. So during an outage only a trickle probes the nodes, and afterwards the backlog
 * returns as fast as it is served. A lone voter never runs out.
 */
final class RetryBudget {

  /** Enough for all who were waiting on one node when it crashed. */
  static final int MOST = 512;

  /** With a third of the nodes down, the retries that succeed still double at each round trip. */
  static final int PER_SUCCESS = 3;

  /** One token this often, whatever happens, so that the end of an outage is noticed at once. */
  static final long TRICKLE_NANOS = Duration.ofMillis(50).toNanos();

  private final LongSupplier clock;
  private long tokens = MOST;
  private long trickledAt;

  RetryBudget(LongSupplier clock) {
    this.clock = clock;
    this.trickledAt = clock.getAsLong();
  }

  synchronized void succeeded() {
    tokens = Math.min(MOST, tokens + PER_SUCCESS);
  }

  synchronized boolean trySpend() {
    long due = (clock.getAsLong() - trickledAt) / TRICKLE_NANOS;
    trickledAt += due * TRICKLE_NANOS;
    tokens = Math.min(MOST, tokens + due);
    if (tokens == 0) {
      return false;
    }
    tokens--;
    return true;
  }
}
