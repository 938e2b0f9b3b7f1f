package org.quorate.consensus;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.quorate.base.Backoff;

/**
 * Which replicas to pass over when their turn comes: those whose votes lag, which costs no turn to
 * find out, and those that have wasted their last turns. Nothing here bears on safety.
 */
final class Leaders {
  /** This many prompt turns make up for a wasted one. */
  private static final int TURNS_PER_FAULT = 2;

  /** With this many faults it is passed over for 8 time-outs, and with more for up to 64. */
  private static final int BENCHED = 2;

  private static final int MAX_DOUBLINGS = 4;

  /** After this many late votes in a row, a peer lags until one is in time. */
  private static final int LATE_VOTES = 3;

  private static final int ROUNDS_REMEMBERED = 64;

  private final PeerStatuses peers;
  private final List<Backoff> rests;
  private final int[] lateVotes;
  private final TreeMap<Long, Long> notarizedAt = new TreeMap<>();

  Leaders(Membership members, Timing timing, PeerStatuses peers) {

    this.peers = peers;
    lateVotes = new int[members.size() + 1];
    rests =
        Stream.generate(() -> new Backoff(4 * timing.timeoutMs(), MAX_DOUBLINGS, TURNS_PER_FAULT))
            .limit(members.size() + 1)
            .toList();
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
    return rests.get(leader).faults() >= BENCHED && !rests.get(leader).isOver(now);
  }

  void wastedTurn(int leader, long now) {
    Backoff rest = rests.get(leader);
    // A relapse counts twice, since voters pay for every trial of a slow leader.
    if (rest.faults() >= BENCHED) {
      rest.failed(now);
    }
    rest.failed(now);
  }

  void usedTurn(int leader) {
    rests.get(leader).answered();
  }

  void forgiveAll() {
    rests.forEach(Backoff::forgive);
  }
}
