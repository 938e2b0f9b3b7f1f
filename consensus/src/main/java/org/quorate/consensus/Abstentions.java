package org.quorate.consensus;

import java.util.Arrays;

/**
 * Whose word that it abstains is reason to skip a round that must otherwise be waited out. An
 * honest replica abstains from two rounds after a start. Each peer is believed for one such pair
 * between commits, so liars can skip only 2f of those rounds, and the time-out still grows.
 */
final class Abstentions {
  private final PeerStatuses peers;
  private final long[] believedThrough;

  Abstentions(Membership members, PeerStatuses peers) {
    this.peers = peers;
    believedThrough = new long[members.size() + 1];
  }

  /** Tells whether the peer abstains and is believed. The first yes uses up its credit. */
  boolean believe(int peer, long round) {
    if (!peers.abstains(peer, round) || peers.abstains(peer, round + 2)) {
      return false;
    }
    if (believedThrough[peer] == 0) {
      believedThrough[peer] = round + 1;
    }
    return round <= believedThrough[peer];
  }

  void committed() {
    Arrays.fill(believedThrough, 0);
  }
}
