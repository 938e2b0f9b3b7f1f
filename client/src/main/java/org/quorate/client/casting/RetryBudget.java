package org.quorate.client.casting;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.quorate.base.TokenBucket;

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

  private final TokenBucket tokens;

  RetryBudget(LongSupplier clock) {
    tokens = new TokenBucket(MOST, TRICKLE_NANOS, clock);
  }

  void succeeded() {
    tokens.earn(PER_SUCCESS);
  }

  boolean trySpend() {
    return tokens.trySpend(1);
  }
}
