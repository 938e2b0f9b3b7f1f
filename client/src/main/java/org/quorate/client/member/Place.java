package org.quorate.client.member;

import org.jspecify.annotations.Nullable;

/** Where a member stands with one node. */
class Place {
  final Peer peer;

  /** What she is waiting for here, if anything. */
  @Nullable Ask ask;

  /** When the server began to hold that request in its line. */
  long heldSince = Ask.NEVER;

  /** When she is to ask the same again, if the server sent her away. */
  long returnAt = Ask.NEVER;

  Place(Peer peer) {
    this.peer = peer;
  }
}
