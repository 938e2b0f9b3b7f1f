package org.quorate.replica.acks;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * What one replica has been sent since the last request that any of its workers signed. Every batch
 * goes to every replica, so this shows a failed one though it was not asked to verify.
 */
final class OwedAcks {
  /** Any later answer settles these too, so the oldest are enough. */
  private static final int MOST = 32;

  private final Deque<Long> askedAt = new ArrayDeque<>();
  private long newestSigned = Long.MIN_VALUE;
  private long newestRefused = Long.MIN_VALUE;

  void asked(long now) {
    if (askedAt.size() < MOST) {
      askedAt.add(now);
    }
  }

  void signed(long wasAskedAt) {
    askedAt.removeIf(at -> at <= wasAskedAt);
    newestSigned = Math.max(newestSigned, wasAskedAt);
  }

  void refused(long wasAskedAt) {
    newestRefused = Math.max(newestRefused, wasAskedAt);
  }

  /**
   * Whether none of its workers signed the newest that one has refused, or it has been silent since
   * that time.
   */
  boolean isAwaySince(long time) {
    return newestRefused > newestSigned || isSilentSince(time);
  }

  boolean isSilentSince(long time) {
    return !askedAt.isEmpty() && askedAt.getFirst() < time;
  }
}
