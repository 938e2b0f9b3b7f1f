package org.quorate.replica.acks;

import org.quorate.base.RunningMedian;

/**
 * How long an ack may take. A certificate's wait is a round trip to a quorum, which hardly varies,
 * and work, which does. So only the work is given a multiple. Not thread-safe.
 */
final class AckPatience {
  private static final int LATE_FACTOR = 3;
  private static final int SLOW_FACTOR = 2;
  private static final double DOUBT_FACTOR = 1.25;
  private static final long LEAST_WORK_MS = 7;
  private static final long UNQUEUED_WORK_MS = 25;
  private static final long MOST_MS = 1000;

  /** The shortest wait grows by this share, in case the quorum has moved further away. */
  private static final double FORGETTING_PER_MS = 0.00002;

  private final RunningMedian usualMs = new RunningMedian(50, 1.125, MOST_MS);
  private double roundTripMs;
  private long lastAt;
  private boolean measured;

  void certifiedIn(long millis, long now) {
    usualMs.add(millis);
    roundTripMs =
        measured
            ? Math.min(
                (double) millis,
                Math.max(1, roundTripMs) * (1 + FORGETTING_PER_MS * (now - lastAt)))
            : (double) millis;
    measured = true;
    lastAt = now;
  }

  double usualMs() {
    return usualMs.value();
  }

  /** The shortest recent wait for a certificate, or 0 before the first. */
  double roundTripMs() {
    return Math.min(roundTripMs, usualMs());
  }

  /** After this another is asked. */
  long lateMs() {
    return allowing(LATE_FACTOR);
  }

  /** A verifier that usually takes no longer has no queue: it is a round trip, a run and a sync. */
  double unqueuedMs() {
    return roundTripMs() + UNQUEUED_WORK_MS;
  }

  /** A replica that is silent for this long has more than a hiccup. */
  long awayMs() {
    return 2 * lateMs();
  }

  /** A verifier that takes longer holds certificates up. */
  long slowMs() {
    return allowing(SLOW_FACTOR);
  }

  /**
   * A replica that is silent for this long is no first choice. That costs no work, so it is soon.
   */
  long doubtMs() {
    return allowing(DOUBT_FACTOR);
  }

  private long allowing(double factor) {
    double work = Math.max(usualMs() - roundTripMs(), Math.max(LEAST_WORK_MS, roundTripMs() / 6));
    return Math.min(MOST_MS, (long) (roundTripMs() + factor * work));
  }
}
