package org.quorate.net;

import java.time.Duration;

/**
 * The CPU time that one event loop may spend on handshakes. It earns a share of the time that the
 * process gets. Time that the process could have had counts too, so that an idle server sheds
 * nobody. All times are in nanoseconds.
 */
final class CpuShare {
  /** What it can save up. Open connections wait about this long for a burst of handshakes. */
  static final long SAVED = Duration.ofMillis(10).toNanos();

  /** A timer that is late by one part in this many shows that no CPU was to be had. */
  private static final int LATE_PARTS = 4;

  /** Lateness is made good by later periods, but no more of it than this. */
  private static final long REMEMBERED = Duration.ofMillis(200).toNanos();

  private long credit = SAVED;

  /** How much of the last period the process could have had. Below zero after lateness. */
  private long free;

  boolean isLeft() {
    return credit > 0;
  }

  boolean isLow() {
    return credit < SAVED / 2;
  }

  /** A cold process loads classes in its first handshakes, which says nothing of the next. */
  void spend(long cpu) {
    credit -= Math.min(cpu, SAVED);
  }

  /**
   * Ends a period.
   *
   * @param late how late the timer was that ended it
   * @param used the process's CPU time in it, for each loop
   */
  void earn(double share, long elapsed, long late, long used) {
    free = Math.clamp(free, -REMEMBERED, 0) + elapsed - LATE_PARTS * late;
    // Without this, a process that has no other work would earn less and less on a busy machine.
    long least = (elapsed - late) / LATE_PARTS;
    long earned = (long) (share * Math.clamp(Math.max(used, free), least, elapsed));
    credit = Math.min(credit + earned, Math.max(SAVED, earned));
  }
}
