package org.quorate.base;

import java.util.function.LongSupplier;

/** An allowance that starts full, and is refilled by what its holder earns and slowly by time. */
public final class TokenBucket {
  private final long most;
  private final long trickleNanos;
  private final LongSupplier nanos;
  private long tokens;
  private long trickledAt;

  /** Holds at most {@code most}, and gains one every {@code trickleNanos} by the given clock. */
  public TokenBucket(long most, long trickleNanos, LongSupplier nanos) {
    this.most = most;
    this.trickleNanos = trickleNanos;
    this.nanos = nanos;
    tokens = most;
    trickledAt = nanos.getAsLong();
  }

  public synchronized void earn(long amount) {
    tokens = Math.min(most, tokens + amount);
  }

  /** Takes the whole amount if anything is left, which may leave a debt. */
  public synchronized boolean trySpend(long amount) {
    long due = (nanos.getAsLong() - trickledAt) / trickleNanos;
    trickledAt += due * trickleNanos;
    earn(due);
    if (tokens <= 0) {
      return false;
    }
    tokens -= amount;
    return true;
  }
}
