package org.quorate.lab.crowd;

import org.jspecify.annotations.Nullable;
import org.quorate.boardclient.addresses.Peer;

/** A member's connection. Each end learns of the other's doings a link's delay later. */
final class Connection {
  final CrowdMember voter;
  final Peer peer;
  final Port port;

  /** How often the kernel's full queue has dropped it. */
  int resends;

  /** Whether she has dialled the second name. */
  boolean goesFirst;

  /** Whether its seat is still to be used by a request. */
  boolean hasSeat = true;

  /** Until its first request, whether its handshake needed no seat. */
  boolean wentAhead;

  boolean accepted;

  /** Whether the server has paid for its handshake. */
  boolean admitted;

  boolean closedByServer;

  /** The request that the server holds on it. */
  @Nullable HeldCall serving;

  /** Whether she has had the server's half of the handshake. */
  boolean up;

  /** The request that she awaits on it. */
  @Nullable HeldCall awaited;

  Connection(CrowdMember voter, Peer peer, Port port) {
    this.voter = voter;
    this.peer = peer;
    this.port = port;
  }
}
