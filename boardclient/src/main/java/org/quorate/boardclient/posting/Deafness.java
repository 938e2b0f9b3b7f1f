package org.quorate.boardclient.posting;

import org.quorate.base.Backoff;

/**
 * Whether one worker drops a sealer's posts, whatever its pings say. Such a worker is passed over
 * for a while, and one answer clears it. Times are in milliseconds. Not thread-safe.
 */
final class Deafness {
  /** An honest worker whose ballots have gone unordered for 2 s refuses more, and so answers. */
  private static final long SILENT_MS = 2500;

  private static final long FIRST_REST_MS = 5000;
  private static final int MAX_DOUBLINGS = 4;
  private static final long NEVER = Long.MAX_VALUE;

  private final Backoff rest = new Backoff(FIRST_REST_MS, MAX_DOUBLINGS, 1);
  private long answeredAt = Long.MIN_VALUE;
  private long owesSince = NEVER;
  private boolean suspect;

  /** It gave a post any answer at all. */
  void answered(long now) {
    answeredAt = now;
    owesSince = NEVER;
    suspect = false;
    rest.forgive();
  }

  /** A post that it was sent at that time is late. */
  void holds(long sentAt, long now) {
    if (sentAt >= answeredAt && !isPassedOver(now)) {
      owesSince = Math.min(owesSince, sentAt);
      if (now - owesSince >= SILENT_MS) {
        suspect = true;
        rest.failed(now);
      }
    }
  }

  /** Whether it has been passed over, and has answered nothing since. */
  boolean isSuspect() {
    return suspect;
  }

  boolean isPassedOver(long now) {
    return suspect && !rest.isOver(now);
  }
}
