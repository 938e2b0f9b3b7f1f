package org.quorate.voter.member;

import static org.quorate.protocol.line.CastingLimits.MOST_PATIENCE;
import static org.quorate.protocol.line.CastingLimits.SLOWEST_UPLINK;
import static org.quorate.protocol.line.CastingLimits.UPLOAD_SLACK;

import org.jspecify.annotations.Nullable;

/**
 * Keeps the copies of a large ballot from crowding each other out. She cannot see how much of one
 * has left. So once her posts have gone unheard for a while, she takes her link to be slow. From
 * then on she posts only to a node that has just answered a small request, and gives that copy the
 * link to itself.
 */
final class Uplink {
  private final int uploadMs;
  private long unheardSince = Ask.NEVER;
  private boolean isSlow;
  private @Nullable Place sending;
  private long sendsUntil;

  Uplink(int ballotBytes) {
    uploadMs = ballotBytes / SLOWEST_UPLINK;
  }

  void posted(long now) {
    unheardSince = Math.min(unheardSince, now);
  }

  /** A copy arrived at this time, if ever. */
  void heard(long at) {
    if (at != Ask.NEVER && at >= unheardSince) {
      unheardSince = Ask.NEVER;
    }
  }

  /** When to call {@link #takeForSlow}. */
  long slowAt() {
    boolean mayBe = !isSlow && uploadMs > UPLOAD_SLACK && unheardSince != Ask.NEVER;
    return mayBe ? unheardSince + MOST_PATIENCE : Ask.NEVER;
  }

  void takeForSlow() {
    isSlow = true;
  }

  boolean isSlow() {
    return isSlow;
  }

  void giveTo(Place place, long now) {
    sending = place;
    sendsUntil = now + uploadMs + UPLOAD_SLACK;
  }

  /** Until when a copy has the link to itself, or 0. */
  long takenUntil() {
    return sending != null && sending.ask != null && sending.heldSince == Ask.NEVER
        ? sendsUntil
        : 0;
  }
}
