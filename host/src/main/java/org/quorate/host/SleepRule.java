package org.quorate.host;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * When one host keeps a vote awake. It has no clock or thread of its own. Thread-safe.
 *
 * <p>A host tells its partners only of its own reasons, and never passes theirs on, so a vote
 * sleeps once no host has one. A wrong answer here looks to the others like a crash, and nothing
 * worse.
 */
final class SleepRule {
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final long lease;
  private volatile long closes;
  private volatile long erases;
  private final long daily;
  private final AtomicLong ownUntil = new AtomicLong();
  private final AtomicLong partnersUntil = new AtomicLong();

  /** {@code seed} picks the time of day, and is the same at each of the vote's hosts. */
  SleepRule(Duration lease, Instant closes, Instant erases, long seed) {
    this.lease = lease.toMillis();
    daily = Math.floorMod(seed, DAY);
    plan(closes, erases);
  }

  /** An extension moves both. */
  void plan(Instant closes, Instant erases) {
    this.closes = closes.toEpochMilli();
    this.erases = erases.toEpochMilli();
  }

  /** Someone has asked this host for something. */
  void demand(Instant now) {
    ownUntil.set(now.toEpochMilli() + lease);
  }

  /** A partner has a reason that lasts so long. It is believed for one lease at most. */
  void partnerWants(Instant now, Duration time) {
    partnersUntil.accumulateAndGet(
        now.toEpochMilli() + Math.min(lease, time.toMillis()), Math::max);
  }

  /**
   * How long this host's own reasons last, or zero.
   *
   * @param awaitsCount whether its authority has no final result yet
   */
  Duration own(Instant time, boolean awaitsCount) {
    long now = time.toEpochMilli();
    long left = bounded(ownUntil, now) - now;
    // A day at most, or a vote that can never be counted would run until it is erased.
    if (awaitsCount && now >= closes - lease && now < closes + DAY) {
      left = lease;
    } else if (awaitsCount || now < closes) {
      left = Math.max(left, lease - Math.floorMod(now - daily, DAY));
    }
    return Duration.ofMillis(Math.clamp(left, 0, lease));
  }

  boolean isAwake(Instant now, boolean awaitsCount) {
    boolean isAsked = now.toEpochMilli() < bounded(partnersUntil, now.toEpochMilli());
    return own(now, awaitsCount).isPositive() || isAsked;
  }

  /** The clock may have been set back. */
  private long bounded(AtomicLong until, long now) {
    return until.accumulateAndGet(now + lease, Math::min);
  }

  /** How long a sleeping vote can be left alone, if nobody asks. */
  Duration untilNext(Instant time) {
    long now = time.toEpochMilli();
    return Duration.ofMillis(
        LongStream.of(closes - lease - now, erases - now, DAY - Math.floorMod(now - daily, DAY))
            .filter(wait -> wait > 0)
            .min()
            .orElseThrow());
  }
}
