package org.quorate.consensus;

import java.util.Arrays;
import org.quorate.consensus.Vote.Kind;

/**
 * Decides when to give up on a round. Simplex is safe whenever a replica gives up, so nothing here
 * bears on safety. The clock of a round runs only while there is work, and the time-out grows only
 * when rounds end, so neither an idle day nor an outage leaves anything to undo.
 */
final class Pacemaker {
  /**
   * The time-out is at least this many times the usual wait from a proposal to its notarization.
   * That wait is one message delay, and a round takes three.
   */
  private static final int SLOWNESS_FACTOR = 6;

  private static final int SAMPLES = 9;

  /** The time-out doubles at most this often, to about 7 minutes from the default. */
  private static final int MAX_DOUBLINGS = 10;

  /** A peer unheard for this many least time-outs is silent, however slow the rounds are. */
  private static final int MAX_SILENCE_FACTOR = 2;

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
  private int skipsSinceWait;
  private long workSince = Timing.NEVER;

  Pacemaker(int self, Membership members, Timing timing, Peers peers) {
    this.self = self;
    this.members = members;
    this.timing = timing;
    this.peers = peers;
    wastedTurns = new int[members.size() + 1];
    benchedUntil = new long[members.size() + 1];
    Arrays.fill(benchedUntil, -Timing.NEVER);
  }

  /** Doubles after every f + 1 time-outs without a commit, since f may be the leaders' fault. */
  long timeout() {
    int doublings = Math.min(timeoutsSinceCommit / (members.faults() + 1), MAX_DOUBLINGS);
    return Math.max(usualTimeout, timing.timeoutMs() << doublings);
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
    if (!isWorking() && round.givenUpCount() == 0) {
      return Timing.NEVER;
    }
    long full = workSince + timeout();
    boolean cannotBeFinalized = round.givenUpCount() > members.faults();
    if (skipsSinceWait >= members.size()) {
      // Every leader in turn was skipped, so the guesses are at fault: act on facts alone.
      return cannotBeFinalized ? workSince + timing.paceMs() : full;
    }
    if (cannotBeFinalized || round.refused || cannotReachQuorum(round, now)) {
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

  /** Notes that this replica nullifies its round, either at once or after waiting for it. */
  void gaveUp(Round round, long now) {
    if (!isWorking() || now - workSince < timeout() / 2) {
      skipsSinceWait++;
      return;
    }
    skipsSinceWait = 0;
    int leader = members.leader(round.number);
    if (++timeoutsSinceCommit > members.faults()) {
      // More rounds have failed than there are faulty leaders, so the network is to blame.
      Arrays.fill(wastedTurns, 0);
      Arrays.fill(benchedUntil, now);
    } else if (++wastedTurns[leader] > 1) {
      int doublings = Math.min(wastedTurns[leader], MAX_BENCH_DOUBLINGS);
      benchedUntil[leader] = now + (timing.timeoutMs() << doublings);
    }
  }

  /** Notes that a round's block is notarized, even late, which clears its leader's name. */
  void notarized(Round round, long now) {
    int leader = members.leader(round.number);
    wastedTurns[leader] = 0;
    benchedUntil[leader] = now;
    if (round.proposedAt <= now) {
      noteDuration(Math.min(now - round.proposedAt, timeout()));
    }
  }

  void committed() {
    timeoutsSinceCommit = 0;
    skipsSinceWait = 0;
  }

  /** Uses the median, which f slow leaders cannot move. */
  private void noteDuration(long duration) {
    durations[sample] = duration;
    sample = (sample + 1) % SAMPLES;
    long[] sorted = durations.clone();
    Arrays.sort(sorted);
    usualTimeout = SLOWNESS_FACTOR * sorted[SAMPLES / 2];
  }
}
