package org.quorate.authority;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/**
 * A token bucket for each key. A key takes memory only while its bucket is not full, so the table
 * holds no more keys than were charged within one refill time. Thread-safe.
 */
final class RateLimit {
  /** The uptime at which each key's bucket is full again, least recently charged first. */
  private final LinkedHashMap<Long, Long> fullAt = new LinkedHashMap<>();

  private final long tokenNanos;
  private final long bucketNanos;
  private final LongSupplier uptime;

  RateLimit(int perSecond, int burst, LongSupplier uptime) {
    this.tokenNanos = Duration.ofSeconds(1).toNanos() / perSecond;
    this.bucketNanos = tokenNanos * burst;
    this.uptime = uptime;
  }

  synchronized boolean isEmpty(long key) {
    Long full = fullAt.get(key);
    return full != null && full + tokenNanos - uptime.getAsLong() > bucketNanos;
  }

  /** Takes a token if there is one. */
  synchronized boolean take(long key) {
    if (isEmpty(key)) {
      return false;
    }
    charge(key);
    return true;
  }

  /** Takes a token even if there is none, running into a debt of at most one bucket. */
  synchronized void charge(long key) {
    long now = uptime.getAsLong();
    long full = Math.max(now, fullAt.getOrDefault(key, now)) + tokenNanos;
    fullAt.putLast(key, Math.min(full, now + 2 * bucketNanos));
    while (fullAt.firstEntry().getValue() <= now) {
      fullAt.pollFirstEntry();
    }
  }

  synchronized int keysRemembered() {
    return fullAt.size();
  }
}
