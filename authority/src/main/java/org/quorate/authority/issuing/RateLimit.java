package org.quorate.authority.issuing;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;
import org.quorate.base.TokenBucket;

/**
 * A {@link TokenBucket} for each key. A key takes memory only while its bucket is not full, so the
 * table holds no more keys than were charged within one refill time. Thread-safe.
 */
final class RateLimit {
  /** Least recently charged first. */
  private final LinkedHashMap<Long, TokenBucket> buckets = new LinkedHashMap<>();

  private final long tokenNanos;
  private final int burst;
  private final LongSupplier uptime;

  /** The buckets' clock, so that one reading serves all that a call looks at. */
  private long now;

  RateLimit(int perSecond, int burst, LongSupplier uptime) {
    this(Duration.ofSeconds(1).dividedBy(perSecond), burst, uptime);
  }

  RateLimit(Duration perToken, int burst, LongSupplier uptime) {
    this.tokenNanos = perToken.toNanos();
    this.burst = burst;
    this.uptime = uptime;
  }

  synchronized boolean isEmpty(long key) {
    TokenBucket bucket = buckets.get(key);
    if (bucket == null) {
      return false;
    }
    now = uptime.getAsLong();
    return bucket.balance() <= 0;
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
    now = uptime.getAsLong();
    while (!buckets.isEmpty() && buckets.firstEntry().getValue().balance() == burst) {
      buckets.pollFirstEntry();
    }
    TokenBucket bucket = buckets.get(key);
    if (bucket == null || bucket.balance() == burst) {
      bucket = new TokenBucket(burst, tokenNanos, () -> now);
    }
    bucket.charge();
    buckets.putLast(key, bucket);
  }

  synchronized int keysRemembered() {
    return buckets.size();
  }
}
