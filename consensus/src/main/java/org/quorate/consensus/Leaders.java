package org.quorate.consensus;

import java.util.Arrays;
import java.util.TreeMap;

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

  /** After this many late votes in a row, a peer lags until one is in time. */
  private static final int LATE_VOTES = 3;

  private static final int ROUNDS_REMEMBERED = 64;

  private final Timing timing;
  private final PeerStatuses peers;
  private final int[] faults;
  private final long[] benchedUntil;
  private final int[] lateVotes;
  private final TreeMap<Long, Long> notarizedAt = new TreeMap<>();

  Leaders(Membership members, Timing timing, PeerStatuses peers) {
    this.timing = timing;
    this.peers = peers;
    lateVotes = new int[members.size() + 1];
    faults = new int[members.size() + 1];
    benchedUntil = new long[members.size() + 1];
  }

  void notarized(long round, long now) {
    notarizedAt.put(round, now);
    if (notarizedAt.size() > ROUNDS_REMEMBERED) {
      notarizedAt.pollFirstEntry();
    }
  }

  /** Notes a vote to notarize. It is late if its round was notarized before {@code cutOff}. */
  void voted(int peer, long round, long cutOff) {
    boolean late = notarizedAt.getOrDefault(round, Timing.NEVER) < cutOff;
    lateVotes[peer] = late ? Math.min(LATE_VOTES, lateVotes[peer] + 1) : 0;
  }

  /** Whether the peer's votes come late, or one is missing that was due by {@code cutOff}. */
  boolean lags(int peer, long cutOff) {
    return lateVotes[peer] == LATE_VOTES || isAbsent(peer, cutOff);
  }

  boolean isAbsent(int peer, long cutOff) {
    var missed = notarizedAt.higherEntry(peers.votedThrough(peer));
    return missed != null && missed.getValue() < cutOff;
  }

  boolean isBenched(int leader, long now) {
    return faults[leader] >= BENCHED && now < benchedUntil[leader];
  }

  void wastedTurn(int leader, long now) {
    // A relapse counts twice, since voters pay for every trial of a slow leader.
    int added = faults[leader] >= BENCHED ? 2 * WASTED_TURN : WASTED_TURN;
    faults[leader] = Math.min(MAX_FAULTS, faults[leader] + added);
    benchedUntil[leader] = now + (timing.timeoutMs() << (1 + faults[leader] / WASTED_TURN));
  }

  void usedTurn(int leader) {
    faults[leader] = Math.max(0, faults[leader] - 1);
  }

  void forgiveAll() {
    Arrays.fill(faults, 0);
  }
}
