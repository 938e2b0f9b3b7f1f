package org.quorate.consensus;

import java.util.Arrays;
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

  /** With this many faults it is passed over for 8 time-outs, and with more for up to 1,024. */
  private static final int BENCHED = 2;

  private static final int MAX_DOUBLINGS = 8;

  /** After this many late votes in a row, a peer lags until one is in time. */
  private static final int LATE_VOTES = 3;

  /** A peer that has lagged is found slow for this long after, so that views do not flap. */
  private static final long LAG_REMEMBERED_MS = 1000;

  private static final int ROUNDS_REMEMBERED = 64;

  private final PeerStatuses peers;
  private final List<Backoff> rests;
  private final int[] lateVotes;
  private final long[] laggedAt;
  private final TreeMap<Long, Long> notarizedAt = new TreeMap<>();

  Leaders(Membership members, Timing timing, PeerStatuses peers) {
    this.peers = peers;
    laggedAt = new long[members.size() + 1];
    Arrays.fill(laggedAt, -Timing.NEVER);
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

  /** Whether the peer's votes have lately come late, or one was missing for too long. */
  boolean lags(int peer, long tardyMs, long now) {
    if (lateVotes[peer] == LATE_VOTES || absentSince(peer) < now - tardyMs) {
      laggedAt[peer] = now;
    }
    return now - laggedAt[peer] < LAG_REMEMBERED_MS;
  }

  /** When the first round was notarized in which the peer has yet to vote, or never. */
  long absentSince(int peer) {
    var missed = notarizedAt.higherEntry(peers.votedThrough(peer));
    return missed == null ? Timing.NEVER : missed.getValue();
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
