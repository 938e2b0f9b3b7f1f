package org.quorate.authority.line;

import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;

/**
 * Ties a server's handshakes to the members that it serves. While it has a backlog, only a member
 * who passes the {@link Gate} earns turns for new connections. So a ballot pays for two handshakes
 * at most, however many members are outside. With no backlog there is no limit, so it never leaves
 * the server idle. Thread-safe.
 */
public final class Turnstile {
  /**
   * The ms of line at which each member earns one turn, so that the line settles there. In a longer
   * one she would try a second sealer as well.
   */
  static final int SETTLES_AT = CastingLimits.PROBE_MOVING * 4 / 5;

  /** Booths need no handshakes, so their members must not be able to shut out all others. */
  private static final double LEAST_EARNED = 0.5;

  private static final int SAVED_PER_CORE = 128;

  private final int mostSaved;
  private boolean limits;
  private double earnedByEach = 2;
  private double turns;

  Turnstile(int cores) {
    mostSaved = SAVED_PER_CORE * cores;
  }

  /** Whether the server may pay for one more handshake now. */
  public synchronized boolean takeTurn() {
    if (limits && turns < 1) {
      return false;
    }
    turns = Math.max(0, turns - 1);
    return true;
  }

  /** {@code back} is what a member at the back of the line is told. */
  synchronized void follow(boolean hasBacklog, Beat back) {
    limits = hasBacklog;
    double length = back.isMoving() ? back.quote() / (double) SETTLES_AT : 2;
    earnedByEach = Math.max(LEAST_EARNED, 2 - length);
  }

  synchronized void admitted(int members) {
    turns = Math.min(mostSaved, turns + members * earnedByEach);
  }
}
