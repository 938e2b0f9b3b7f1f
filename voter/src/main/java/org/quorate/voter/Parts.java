package org.quorate.voter;

import org.quorate.protocol.Manifest;
import org.quorate.wire.Network;

/** What all of a client's voters share. None of it says how any authority has behaved. */
record Parts(
    Manifest manifest,
    Curve curve,
    Booth booth,
    Board board,
    Pace opens,
    RetryBudget rounds,
    Counters counters) {

  Parts over(Network other) {
    return new Parts(
        manifest, curve, booth.over(other), board.over(other), opens, rounds, counters);
  }
}
