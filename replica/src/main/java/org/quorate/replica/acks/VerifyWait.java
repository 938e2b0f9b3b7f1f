package org.quorate.replica.acks;

/**
 * About the median wait for one replica's verified acks. A hiccup hardly moves it. It fades while
 * that replica is not asked, or one that was crowded once would never be asked again.
 */
final class VerifyWait {
  private static final double STEP = 1.04;

  /** It fades by a step in this time. */
  private static final double FADE_MS = 500;

  private double millis;
  private long measuredAt;

  /** {@code leastMs} is a wait that no answer beats, so that a night's fading is soon undone. */
  void add(long waited, double leastMs, long now) {
    double usual = Math.max(Math.max(1, leastMs), usualMs(now));
    millis = waited > usual ? usual * STEP : usual / STEP;
    measuredAt = now;
  }

  double usualMs(long now) {
    return millis / Math.pow(STEP, (now - measuredAt) / FADE_MS);
  }
}
