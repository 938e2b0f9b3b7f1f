package org.quorate.client.member;

import static org.quorate.protocol.line.CastingLimits.FIRST_CONNECTION_GAP;
import static org.quorate.protocol.line.CastingLimits.LONGEST_ABSENCE;
import static org.quorate.protocol.line.CastingLimits.LONGEST_PROBE_GAP;
import static org.quorate.protocol.line.CastingLimits.MOST_PATIENCE;
import static org.quorate.protocol.line.CastingLimits.PROBE_MOVING;
import static org.quorate.protocol.line.CastingLimits.PROBE_STALLED;

import org.jspecify.annotations.Nullable;
import org.quorate.protocol.line.Ticket;

/** What a member keeps through a reload: her ticket, her budget, and how long she has waited. */
public final class Standing {
  private @Nullable Ticket ticket;
  private int connections;
  private long notBefore;
  private int probeGap = PROBE_STALLED;
  private long waitingSince = Ask.NEVER;

  synchronized @Nullable Ticket ticket() {
    return ticket;
  }

  /** Keeps the earliest ticket, and gives it. The world has checked that each is hers. */
  synchronized Ticket offer(Ticket offered) {
    if (ticket == null || offered.time() < ticket.time()) {
      ticket = offered;
    }
    return ticket;
  }

  /** She is waiting for her session or her receipt, if she was not already. */
  synchronized void waits(long now) {
    waitingSince = Math.min(waitingSince, now);
  }

  /** All is ready, and she has yet to press Cast. */
  synchronized void rests() {
    waitingSince = Ask.NEVER;
  }

  /** The longer she has waited, the less another node could gain her, and the more she may lose. */
  synchronized int patience(int least, long now) {
    long waited = waitingSince == Ask.NEVER ? 0 : now - waitingSince;
    return (int) Math.max(least, Math.min(waited / 4, MOST_PATIENCE));
  }

  /** The earliest time for her next connection. */
  synchronized long notBefore(long now) {
    // Her clock may have been set back since.
    notBefore = Math.min(notBefore, now + LONGEST_ABSENCE);
    return notBefore;
  }

  /**
   * She makes a connection. The first {@code quick} need only be her patience apart, since one of
   * them is with an honest node.
   */
  synchronized void spend(World world, int quick, int patience) {
    long now = world.now();
    // Each long calm pays one back.
    connections = (int) Math.max(0, connections - (now - notBefore) / LONGEST_ABSENCE) + 1;
    long gap = patience;
    if (connections >= quick) {
      long doubled = (long) FIRST_CONNECTION_GAP << Math.min(connections - quick, 5);
      gap = Math.min(doubled, LONGEST_ABSENCE);
      long left = world.votingEnds() - now;
      if (left > 0) {
        gap = Math.min(gap, Math.max(FIRST_CONNECTION_GAP, left));
      }
      gap -= world.random().nextLong(gap / 4);
    }
    notBefore = now + gap;
  }

  /** Her last connection brought one of the few answers that she must collect, so it was free. */
  synchronized void refund(long now) {
    connections = Math.max(0, connections - 1);
    notBefore = now;
  }

  /** She has her ballot, and posting it has a budget of its own. */
  synchronized void renew(long now) {
    connections = 0;
    notBefore = now;
    probeGap = PROBE_STALLED;
  }

  /** How long she stays in a line before she tries another too. */
  synchronized int probeGap(boolean moving) {
    return moving ? Math.max(probeGap, PROBE_MOVING) : probeGap;
  }

  synchronized void probed(boolean moving) {
    probeGap = Math.min(LONGEST_PROBE_GAP, 2 * probeGap(moving));
  }
}
