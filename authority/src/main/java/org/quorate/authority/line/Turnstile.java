package org.quorate.authority.line;

import org.quorate.protocol.line.Beat;
import org.quorate.protocol.line.CastingLimits;

/**
 * Ties a server's handshakes to the members that it serves. While it has a backlog, only a member
 * who passes the {@link Gate} earns turns for new connections. So a ballot pays for three
 * handshakes at most, however many members are outside. With no backlog there is no limit, so it
 * never leaves the server idle. Thread-safe.
 */
public final class Turnstile {
  /**
   * The ms of line at which each member earns one turn, so that the line settles there. In a longer
   * one she would try a second sealer as well.
   */
  static final int SETTLES_AT = CastingLimits.PROBE_MOVING * 4 / 5;

  /** Booths need no handshakes, so their members must not be able to shut out all others. */
  private static final double LEAST_EARNED = 0.5;

  /** When sites fail, their readers come as well as the new ones, so a ballot may need so many. */
  private static final double MOST_EARNED = 3;

  /** A member earns one turn more for each so many ms by which the line is shorter. */
  private static final double TURN_FOR_EACH = 2_000;

  private static final int SAVED_PER_CORE = 128;

  private final int mostSaved;
  private boolean limits;
  private double earnedByEach = MOST_EARNED;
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

  /** {@code back} is what a member at the back of the line is told. She waits for masks too. */
  synchronized void follow(boolean hasBacklog, Beat back, long masksTake) {
    limits = hasBacklog;
    double earned =
        back.isMoving() ? 1 + (SETTLES_AT - back.quote() - masksTake) / TURN_FOR_EACH : 0;
    earnedByEach = Math.clamp(earned, LEAST_EARNED, MOST_EARNED);
  }

  synchronized void admitted(int members) {
    turns = Math.min(mostSaved, turns + members * earnedByEach);
  }
}
