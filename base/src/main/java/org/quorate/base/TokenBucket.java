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

  /** What is left now, which is negative during a debt. */
  public synchronized long balance() {
    long due = (nanos.getAsLong() - trickledAt) / trickleNanos;
    trickledAt += due * trickleNanos;
    earn(due);
    return tokens;
  }

  /** Takes the whole amount if anything is left, which may leave a debt. */
  public synchronized boolean trySpend(long amount) {
    if (balance() <= 0) {
      return false;
    }
    tokens -= amount;
    return true;
  }

  /** Takes one even if nothing is left, running into a debt of at most a full bucket. */
  public synchronized void charge() {
    tokens = Math.max(-most, balance() - 1);
  }
}
