package org.quorate.consensus;

import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Which replicas to pass over when their turn comes: those whose votes lag, which costs no turn to
 * find out, and those that have wasted their last turns. Nothing here bears on safety.
 */
final class Leaders {
  /** A wasted turn adds this to a leader's faults, and a prompt one takes 1 away. */
  private static final int WASTED_TURN = 2;

  /** With this many faults it is passed over for 8 time-outs, and with more for up to 64. */
  private static final int BENCHED = 4;

  private static final int MAX_FAULTS = 10;

  private record Notarized(long round, long at) {}

  private final Timing timing;
  private final Peers peers;
  private final int[] faults;
  private final long[] benchedUntil;
  private final ArrayDeque<Notarized> recent = new ArrayDeque<>();

  /** The latest round whose votes should all be here by now. */
  private long overdueRound;

  Leaders(Membership members, Timing timing, Peers peers) {
    this.timing = timing;
    this.peers = peers;
    faults = new int[members.size() + 1];
    benchedUntil = new long[members.size() + 1];
  }

  void notarized(long round, long now) {
    recent.add(new Notarized(round, now));
    expectVotesFrom(now - timing.timeoutMs());
  }

  /** Takes in the rounds that were notarized at or before this time. */
  void expectVotesFrom(long time) {
    while (!recent.isEmpty() && recent.element().at() <= time) {
      overdueRound = Math.max(overdueRound, recent.remove().round());
    }
  }

  /** Whether a quorum has been well ahead of the peer: it is slow, silent or catching up. */
  boolean lags(int peer) {
    return peers.votedThrough(peer) < overdueRound;
  }

  boolean isBenched(int leader, long now) {
    return faults[leader] >= BENCHED && now < benchedUntil[leader];
  }

  void wastedTurn(int leader, long now) {
    faults[leader] = Math.min(MAX_FAULTS, faults[leader] + WASTED_TURN);
    benchedUntil[leader] = now + (timing.timeoutMs() << (1 + faults[leader] / WASTED_TURN));
  }

  void usedTurn(int leader) {
    faults[leader] = Math.max(0, faults[leader] - 1);
  }

  void forgiveAll() {
    Arrays.fill(faults, 0);
  }
}
