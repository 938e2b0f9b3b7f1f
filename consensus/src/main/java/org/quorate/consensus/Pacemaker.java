package org.quorate.consensus;

import java.util.Arrays;
import org.quorate.consensus.Vote.Kind;

/**
 * Decides when to give up on a round. Simplex is safe whenever a replica gives up, so nothing here
 * bears on safety. The clock of a round runs only while there is work, and the time-out grows only
 * when rounds end, so neither an idle day nor an outage leaves anything to undo.
 */
final class Pacemaker {
  /** The time-out is this many times the median of recent rounds, if that is above the least. */
  private static final int SLOWNESS_FACTOR = 4;

  private static final int SAMPLES = 9;

  /** The time-out doubles at most this often, to about 7 minutes from the default. */
  private static final int MAX_DOUBLINGS = 10;

  /** A peer unheard for this many least time-outs is silent, however slow the rounds are. */
  private static final int MAX_SILENCE_FACTOR = 4;

  /** A leader that talks and yet wastes turn after turn is passed over for up to 2^this waits. */
  private static final int MAX_BENCH_DOUBLINGS = 6;

  private final int self;
  private final Membership members;
  private final Timing timing;
  private final Peers peers;
  private final long[] durations = new long[SAMPLES];
  private final int[] wastedTurns;
  private final long[] benchedUntil;
  private int sample;
  private long usualTimeout;
  private int timeoutsSinceCommit;
  private int skipsInARow;
  private long workSince = Timing.NEVER;

  Pacemaker(int self, Membership members, Timing timing, Peers peers) {
    this.self = self;
    this.members = members;
    this.timing = timing;
    this.peers = peers;
    usualTimeout = timing.timeoutMs();
    wastedTurns = new int[members.size() + 1];
    benchedUntil = new long[members.size() + 1];
    Arrays.fill(benchedUntil, -Timing.NEVER);
  }

  /** Doubles after every f + 1 time-outs without a commit, since f may be the leaders' fault. */
  long timeout() {
    return usualTimeout << Math.min(timeoutsSinceCommit / (members.faults() + 1), MAX_DOUBLINGS);
  }

  /** Returns the time from which a peer counts as silent. */
  long silentAt(int peer) {
    return peers.silentAt(peer, Math.min(timeout(), MAX_SILENCE_FACTOR * timing.timeoutMs()));
  }

  /** Starts the round's clock when there is work, and clears it when there is none. */
  void setWorking(boolean working, long now) {
    workSince = working ? Math.min(workSince, now) : Timing.NEVER;
  }

  boolean isWorking() {
    return workSince != Timing.NEVER;
  }

  /** Returns when a leader with nothing new stops expecting the last block's finalization. */
  long emptyBlockAt() {
    return workSince + timeout() / 4;
  }

  /** Returns the time at which to nullify the round, as things stand. */
  long deadline(Round round, long now) {
    long full = workSince + timeout();
    if (skipsInARow >= members.size()) {
      // Every leader in turn was skipped, so the fault lies in the guesses: wait one round out.
      return full;
    }
    if (round.refused || cannotReachQuorum(round, now)) {
      return now;
    }
    int leader = members.leader(round.number);
    if (!isWorking() || leader == self || round.proposal != null) {
      return full;
    }
    return hasLeft(leader, round) || now < benchedUntil[leader]
        ? now
        : Math.min(full, silentAt(leader));
  }

  private boolean hasLeft(int peer, Round round) {
    return round.hasGivenUp(peer) || peers.abstains(peer, round.number);
  }

  /** True when too many are silent, have given up or have voted for different blocks. */
  private boolean cannotReachQuorum(Round round, long now) {
    int undecided = 0;
    for (int replica = 1; replica <= members.size(); replica++) {
      boolean present = replica == self || (!hasLeft(replica, round) && now < silentAt(replica));
      if (present && round.vote(Kind.NOTARIZE, replica) == null) {
        undecided++;
      }
    }
    return undecided + round.leadingVotes() < members.quorum();
  }

  /** Learns from the way that the current round ended. */
  void roundEnded(Round round, Kind how, long now) {
    int leader = members.leader(round.number);
    long waited = isWorking() ? now - workSince : 0;
    workSince = Timing.NEVER;
    if (how != Kind.NULLIFY) {
      skipsInARow = 0;
      wastedTurns[leader] = 0;
      benchedUntil[leader] = now;
      if (round.proposal != null && round.proposal.payload().length > 0) {
        noteDuration(Math.min(waited, timeout()));
      }
    } else if (waited < timeout() / 2) {
      skipsInARow++;
    } else {
      skipsInARow = 0;
      timeoutsSinceCommit++;
      if (++wastedTurns[leader] > 1) {
        int doublings = Math.min(wastedTurns[leader], MAX_BENCH_DOUBLINGS);
        benchedUntil[leader] = now + (timing.timeoutMs() << doublings);
      }
    }
  }

  void committed() {
    timeoutsSinceCommit = 0;
  }

  /** Uses the median, which f slow leaders cannot move. */
  private void noteDuration(long duration) {
    durations[sample] = duration;
    sample = (sample + 1) % SAMPLES;
    long[] sorted = durations.clone();
    Arrays.sort(sorted);
    usualTimeout = Math.max(timing.timeoutMs(), SLOWNESS_FACTOR * sorted[SAMPLES / 2]);
  }
}
