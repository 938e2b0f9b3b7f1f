package org.quorate.voter.member;

import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.protocol.line.CastingLimits;

/** Where a member stands with one node. */
class Place {
  final Peer peer;

  /** What she is waiting for here, if anything. */
  @Nullable Ask ask;

  /** When the server began to hold that request in its line. */
  long heldSince = Ask.NEVER;

  /** When she is to ask the same again, if the server sent her away. */
  long returnAt = Ask.NEVER;

  /** Whether the node has said anything to her here. */
  boolean hasSpoken;

  /** Whether the server must prove a line if it holds her request. */
  boolean owesProof;

  /** Whether her next try waits for this place. If not, she keeps it only in case it answers. */
  boolean isReliedOn = true;

  /** How long after a held request she expects its first beat, in milliseconds. */
  int beatsWithin = CastingLimits.GIVE_UP;

  /** How long after that beat she expects the answer or the proof. */
  int provesWithin = CastingLimits.PROOF_DUE;

  Place(Peer peer) {
    this.peer = peer;
  }
}
