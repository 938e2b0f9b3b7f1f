package org.quorate.boardclient.posting;

import java.util.function.LongSupplier;

/**
 * Which of several equally near replicas take the posts. A few large batches cost much less than
 * many small ones, so sealers post to the same few replicas, and take turns by the wall clock,
 * which evens out the traffic. Each replica names its own workers, in a {@link Duty}. Not
 * thread-safe.
 */
final class DutyRota {
  /** A turn is a whole number of beats, since a change of turn within one splits its batch. */
  private static final long TURN_MS = 96;

  /** Below this rate few ballots would share a batch anyway. */
  private static final int LEAST_RATE = 200;

  /**
   * Under load, posts leave only at the multiples of this, so that they share packets and wake-ups.
   * It divides a busy board's beats.
   */
  private static final int DEPARTURE_MS = 8;

  /** They leave this much sooner, to reach a worker nearby before its beat. */
  private static final int LEAD_MS = 2;

  private static final long WINDOW_MS = 250;

  private final LongSupplier wallMillis;
  private long highest;
  private long windowPosition;
  private long windowStart;
  private double rate;

  DutyRota(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  /** Learns the whole board's rate from how fast the positions in receipts grow. */
  void receipt(long position) {
    highest = Math.max(highest, position);
    long now = wallMillis.getAsLong();
    long elapsed = now - windowStart;
    if (elapsed >= WINDOW_MS || elapsed < 0) {
      if (windowPosition > 0 && elapsed > 0) {
        rate += ((highest - windowPosition) * 1000.0 / elapsed - rate) / 2;
      }
      windowPosition = highest;
      windowStart = now;
    }
  }

  /** How many workers of that size are on duty at each of the sites that share the posts. */
  int onDuty(int sites, int cores) {
    return Math.max(1, (int) Math.ceil(rate / sites / Duty.rateFor(cores)));
  }

  /** How long a new post waits for others. */
  int untilDepartureMs() {
    return rate < LEAST_RATE ? 0 : Math.floorMod(-LEAD_MS - wallMillis.getAsLong(), DEPARTURE_MS);
  }

  /** The place of the first on duty, in an endless list of all replicas. */
  long turn() {
    return wallMillis.getAsLong() / TURN_MS;
  }
}
