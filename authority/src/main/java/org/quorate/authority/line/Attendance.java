package org.quorate.authority.line;

/**
 * Whether a server was greeting everyone up to the deadline. Only then does a member's lack of a
 * ticket show that she came late.
 */
public final class Attendance {
  /** One who was turned away earlier has had her turn at an honest server since. */
  public static final int LOOKS_BACK = 60_000;

  /** A caller who came in time may reach the line this much later, as after a lost packet. */
  private static final int LOOKS_ON = 3_000;

  /**
   * A server that has stood still or been cut off for this long has kept members waiting for their
   * tickets.
   */
  private static final int PAUSE = 1_000;

  private final long opens;
  private long uptime;
  private long shed;

  /** When it last failed to greet somebody who may have come in time. */
  private volatile long missedAt;

  /** The server starts {@code now}, and so was down until then. */
  public Attendance(long opens, long now, long uptime, long shed) {
    this.opens = opens;
    this.uptime = uptime;

    this.shed = shed;
    missedAt = now > opens ? now : Long.MIN_VALUE;
  }

  /**
   * Call it at every tick.
   *
   * @param now the time of day, as the deadline is
   * @param shedSoFar connections that have ended with no handshake, and hellos that were refused
   * @param unansweredFor the ms for which too few authorities have answered it. It calls them where
   *     members do, so members may have reached none
   */
  public void tick(long deadline, long now, long uptimeNow, long shedSoFar, long unansweredFor) {
    long away = Math.max(uptimeNow - uptime, unansweredFor);
    if ((away > PAUSE || shedSoFar > shed) && now > opens && now - away < deadline + LOOKS_ON) {
      missedAt = now;
    }
    uptime = uptimeNow;
    shed = shedSoFar;
  }

  /** The time on a ticket of the grace period. Whomever it would let in, it calls just in time. */
  public long arrival(long deadline, long now) {
    return now < admitsBefore(deadline) ? Math.min(now, deadline - 1) : now;
  }

  /** In the grace period, it lets in tickets from before this time. Thread-safe. */
  public long admitsBefore(long deadline) {
    return missedAt < deadline - LOOKS_BACK ? deadline : Long.MAX_VALUE;
  }
}
