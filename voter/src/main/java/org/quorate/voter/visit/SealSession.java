package org.quorate.voter.visit;

import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;

/** A member's session at one sealer. Each open renews it, since masks serve one commit. */
final class SealSession {
  /** What she has from this sealer so far. */
  enum Stage {
    NOTHING,
    SOME_MASKS,
    ALL_MASKS,
    COMMITTED,
    SEALED
  }

  final Peer sealer;
  final SessionMasks masks;

  /** Her number for it, which each open changes. */
  int number;

  Stage stage = Stage.NOTHING;

  /** Its latest request, which may have ended. */
  @Nullable Try request;

  /** The longest that its sealer has taken over an answer, in ms, beyond the way. */
  int slowest;

  /** The answers of its commit, once that has left. */
  boolean @Nullable [] committed;

  /** In a device check, whether she has been shown its mark. */
  boolean isShown;

  /** In a device check, whether she has pressed Cast since. */
  boolean isReleased;

  /** When she last did. */
  long releasedAt;

  byte[] ballot = {};

  SealSession(Peer sealer, SessionMasks masks) {
    this.sealer = sealer;
    this.masks = masks;
  }
}
