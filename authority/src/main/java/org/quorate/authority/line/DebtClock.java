package org.quorate.authority.line;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How far the authorities that a ballot needs have got. It is the clock by which debts grow, and it
 * stands still while they answer nothing, so an outage that they share is held against nobody.
 */
final class DebtClock {
  /** They are probed all the time, so a longer wait for their next answer is a standstill. */
  private static final int LONGEST_STEP = 1_000;

  private record Standstill(long from, long to) {}

  /** Oldest first. */
  private final Deque<Standstill> standstills = new ArrayDeque<>();

  private final long longAgo;
  private final int longestDebt;

  /** They have all answered a frame sent at this time or later. */
  private long settled;

  private long movedAt;

  /** Debts of over {@code longestDebt} need not be told apart. */
  DebtClock(long longAgo, int longestDebt) {
    this.longAgo = longAgo;
    this.longestDebt = longestDebt;
    settled = longAgo;
    movedAt = longAgo;
  }

  void reach(long sentAt, long now) {
    if (sentAt <= settled) {
      return;
    }
    if (now - movedAt > LONGEST_STEP) {
      standstills.add(new Standstill(movedAt + LONGEST_STEP, now));
    }
    settled = sentAt;
    movedAt = now;
    // A debt from before such a standstill is too old with it or without it.
    while (!standstills.isEmpty() && since(standstills.getFirst().to) > longestDebt) {
      standstills.removeFirst();
    }
  }

  /** How long ago the newest frame that they have all answered was sent, or 0 before the first. */
  long delay(long now) {
    return settled == longAgo ? 0 : now - settled;
  }

  /** How far they have gone on since a frame was sent. */
  long since(long sentAt) {
    long time = settled - sentAt;
    for (Standstill still : standstills) {
      time -= Math.max(0, Math.min(still.to, settled) - Math.max(still.from, sentAt));
    }
    return Math.max(0, time);
  }
}
