package org.quorate.voter.member;

import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;

/** A member's place at one sealer, with her session there. */
final class Sitting extends Place {
  /** What she has from this sealer so far. */
  enum Stage {
    NOTHING,
    GREETING,
    SOME_MASKS,
    ALL_MASKS,
    COMMIT,
    SEAL
  }

  /** How many servers she knew that authority to have when she chose this one. */
  final int among;

  final MaskRule.Gathering masks;

  Stage stage = Stage.NOTHING;

  /** What she allows for a round trip to this server, in milliseconds. */
  int roundTrip;

  /** The longest that a step of her session here has taken to bring a first word. */
  int slowestStep;

  /** Her number for the session, or 0 before she opens one. */
  int session;

  /** Whom she can ask, while the stage is SOME_MASKS. */
  @Nullable Absences absences;

  boolean @Nullable [] committed;

  /** Her ballot, once the stage is SEAL. It leaves the errand only when she presses Cast. */
  byte[] ballot = {};

  Sitting(Peer peer, int among, MaskRule.Gathering masks) {
    super(peer);
    this.among = among;
    this.masks = masks;
  }
}
