package org.quorate.host;

import java.time.Duration;
import java.time.Instant;
import java.util.stream.LongStream;

/**
 * When a vote must run though nobody asks.
 *
 * @param lead how long before its close
 * @param seed picks the time of its daily turn, and is the same at each of its hosts
 */
record Duties(Duration lead, Instant closes, Instant erases, long seed) {
  private static final long DAY = Duration.ofDays(1).toMillis();

  /** For how long the daily turn is asked for. */
  private static final long DAILY = 30_000;

  /** {@code awaitsCount} is whether its authority has no final result yet. */
  boolean hasOne(Instant time, boolean awaitsCount) {
    long sinceClose = Duration.between(closes, time).toMillis();
    // A day at most, or a vote that can never be counted would run until it is erased.
    boolean isClosing = awaitsCount && sinceClose >= -lead.toMillis() && sinceClose < DAY;
    return isClosing || ((awaitsCount || sinceClose < 0) && sinceDaily(time) < DAILY);
  }

  private long sinceDaily(Instant time) {
    return Math.floorMod(time.toEpochMilli() - Math.floorMod(seed, DAY), DAY);
  }

  /** How long a sleeping vote can be left alone, if nobody asks. */
  Duration untilNext(Instant time) {
    long toClose = closes.toEpochMilli() - time.toEpochMilli();
    return Duration.ofMillis(
        LongStream.of(
                toClose - lead.toMillis(),
                toClose,
                erases.toEpochMilli() - time.toEpochMilli(),
                DAY - sinceDaily(time))
            .filter(wait -> wait > 0)
            .min()
            .orElseThrow());
  }
}
