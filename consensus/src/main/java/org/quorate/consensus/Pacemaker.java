package org.quorate.consensus;

import java.util.Arrays;
import org.quorate.base.RecentMedian;
import org.quorate.consensus.Vote.Kind;

/**
 * Decides when to give up on a round. Simplex is safe whenever a replica gives up, so nothing here
 * bears on safety. The clock of a round runs only while there is work, and the time-out grows only
 * when rounds end, so neither an idle day nor an outage leaves anything to undo.
 *
 * <p>A leader gets only a short <em>patience</em> to send a block that can be voted for. The full
 * time-out is for the votes on such a block, which are not the leader's doing.
 */
final class Pacemaker {
  private static final int LEAST_SAMPLES = 9;

  /**
   * The time-out is at least this many times the usual wait from a proposal to its notarization.
   * That wait is one message delay, and a round takes three.
   */
  private static final int SLOWNESS_FACTOR = 6;

  /** The patience is this many times the usual wait for a proposal, or for its notarization. */
  private static final int PATIENCE_FACTOR = 4;

  private static final int TARDY_FACTOR = 3;

  /** The patience is at least this part of the least time-out. */
  private static final int LEAST_PATIENCE_PART = 8;

  /** The time-out doubles at most this often, to about 7 minutes from the default. */
  private static final int MAX_DOUBLINGS = 10;

  /** A peer unheard for this many least time-outs is silent, however slow the rounds are. */
  private static final int MAX_SILENCE_FACTOR = 2;

  /** The syncs that a leader may have to finish before it proposes, with one to spare. */
  private static final int SYNCS_OF_PATIENCE = 4;

  /** The same for a whole round. */
  private static final int SYNCS_OF_TIMEOUT = 8;

  private final int self;
  private final Membership members;
  private final Timing timing;
  private final PeerStatuses peers;
  private final Leaders leaders;
  private final DiskPace disks;
  private final RecentMedian proposalWait;
  private final RecentMedian voteWait;
  private long lastNotarizedAt = -Timing.NEVER;
  private long committedAt = -Timing.NEVER;
  private long nextProposalAt = -Timing.NEVER;
  private int timeoutsSinceCommit;
  private int skipsSinceWait;
  private long workSince = Timing.NEVER;

  Pacemaker(int self, Membership members, Timing timing, PeerStatuses peers) {
    this.self = self;
    this.members = members;
    this.timing = timing;
    this.peers = peers;
    leaders = new Leaders(members, timing, peers);
    disks = new DiskPace(self, members, peers, MAX_SILENCE_FACTOR * timing.timeoutMs());
    // With a sample for each leader, f slow ones cannot move a median.
    int samples = Math.max(LEAST_SAMPLES, members.size());
    proposalWait = new RecentMedian(samples, timing.timeoutMs() / PATIENCE_FACTOR);
    voteWait = new RecentMedian(samples, 0);
  }

  DiskPace disks() {
    return disks;
  }

  /** Doubles after every f + 1 time-outs without a commit, since f may be the leaders' fault. */
  long timeout() {
    int doublings = Math.min(timeoutsSinceCommit / (members.faults() + 1), MAX_DOUBLINGS);
    long usual = Math.max(SLOWNESS_FACTOR * voteWait.value(), SYNCS_OF_TIMEOUT * disks.syncMs());
    return Math.max(usual, timing.timeoutMs() << doublings);
  }

  /** Once more leaders have failed than can be faulty, it is the whole time-out. */
  private long patience() {
    long usual =
        Math.max(
            PATIENCE_FACTOR * Math.max(proposalWait.value(), voteWait.value()),
            SYNCS_OF_PATIENCE * disks.syncMs());
    return timeoutsSinceCommit > members.faults()
        ? timeout()
        : Math.clamp(usual, timing.timeoutMs() / LEAST_PATIENCE_PART, timeout());
  }

  /** A wait beyond this is worth passing a replica over for, though not giving a round up. */
  private long tardy(RecentMedian usual) {
    return Math.max(timing.paceMs(), TARDY_FACTOR * Math.max(usual.value(), disks.syncMs()));
  }

  /** Returns the time from which a peer counts as silent. */
  long silentAt(int peer) {
    long syncs = DiskPace.SYNCS_OF_SILENCE * Math.min(disks.syncMs(), peers.syncMs(peer));
    return peers.silentAt(
        peer, Math.min(timeout(), MAX_SILENCE_FACTOR * timing.timeoutMs()) + syncs);
  }

  /** Starts the round's clock when there is work, and clears it when there is none. */
  void setWorking(boolean working, long now) {
    workSince = working ? Math.min(workSince, now) : Timing.NEVER;
  }

  boolean isWorking() {
    return workSince != Timing.NEVER;
  }

  void proposed(Block block, long now) {
    nextProposalAt = now + timing.paceAfter(block);
  }

  long nextProposalAt() {
    return nextProposalAt;
  }

  /** A leader is not blamed for what the pace after a large block adds to the usual one. */
  private long leaderOwesSince() {
    return Math.max(workSince, nextProposalAt - timing.paceMs());
  }

  /** Returns when a leader with nothing new stops expecting the last block's finalization. */
  long emptyBlockAt() {
    return workSince + Math.min(timeout() / 4, patience() / 2);
  }

  /** Returns the time at which to nullify the round, as things stand. */
  long deadline(Round round, long now) {
    int leader = members.leader(round.number);
    boolean passedOver = isPassedOver(leader, now);
    if (round.proposal == null) {
      // With no work this is never, so the pause between two bursts is not held against a leader.
      round.awaitedSince = Math.max(leaderOwesSince(), committedAt);
    }
    if (!isWorking() && round.givenUpCount() == 0) {
      // Between two bursts of work there is time to get such a leader out of the way.
      boolean betweenBursts = now - lastNotarizedAt < timing.beatMs();
      return passedOver && betweenBursts && skipsSinceWait < members.size() ? now : Timing.NEVER;
    }
    long full = workSince + timeout();
    boolean cannotBeFinalized = round.givenUpCount() > members.faults();
    if (skipsSinceWait >= members.size()) {
      // Every leader in turn was skipped, so the guesses are at fault: act on facts alone.
      if (cannotBeFinalized) {
        return workSince + timing.paceMs();
      }
      // While a quorum is heard, the full wait is kept for the turn of one of them.
      boolean awaited = isWorking() && round.proposal == null && leader != self;
      return awaited && hearsQuorum(now) ? Math.min(full, silentAt(leader)) : full;
    }
    if (cannotBeFinalized || round.refused || cannotReachQuorum(round, now)) {
      return now;
    }
    if (leader == self || round.vote(Kind.NOTARIZE, self) != null) {
      return full;
    }
    if (passedOver || (isWorking() && hasLeft(leader, round))) {
      return now;
    }
    long since = round.proposal == null ? leaderOwesSince() : workSince;
    return isWorking() ? Math.min(since + patience(), silentAt(leader)) : full;
  }

  /** The replicas that this one would pass over, as {@link Status#slowLeaders}. */
  long slowLeaders(long now) {
    long slow = 0;
    for (int leader = 1; leader <= members.size(); leader++) {
      slow |= findsSlow(leader, now) ? 1L << (leader - 1) : 0;
    }
    return slow;
  }

  private boolean findsSlow(int leader, long now) {
    return leader != self
        && (leaders.lags(leader, now - tardy(voteWait)) || leaders.isBenched(leader, now));
  }

  /**
   * It takes more than f opinions, and then all act on them. A replica that gave up by its own
   * opinion alone would keep a good block from being finalized while f others are down.
   */
  private boolean isPassedOver(int leader, long now) {
    int opinions = 0;
    for (int replica = 1; replica <= members.size(); replica++) {
      opinions +=
          (replica == self ? findsSlow(leader, now) : peers.findsSlow(replica, leader)) ? 1 : 0;
    }
    return leader != self && opinions > members.faults();
  }

  private boolean hearsQuorum(long now) {
    return 1 + Arrays.stream(members.others(self)).filter(peer -> now < silentAt(peer)).count()
        >= members.quorum();
  }

  private boolean hasLeft(int peer, Round round) {
    return round.hasGivenUp(peer) || peers.abstains(peer, round.number);
  }

  /** True when too many are silent, have given up or have voted for different blocks. */
  private boolean cannotReachQuorum(Round round, long now) {
    int undecided = 0;
    for (int replica = 1; replica <= members.size(); replica++) {
      boolean present =
          replica == self
              || (!hasLeft(replica, round)
                  && now < silentAt(replica)
                  && !leaders.isAbsent(replica, now - patience()));
      if (present && round.vote(Kind.NOTARIZE, replica) == null) {
        undecided++;
      }
    }
    return undecided + round.leadingVotes() < members.quorum();
  }

  /** Notes that this replica nullifies its round, either at once or after waiting for it. */
  void gaveUp(Round round, long now) {
    int leader = members.leader(round.number);
    if (round.refused) {
      leaders.wastedTurn(leader, now);
    }
    if (!isWorking() || now - workSince < patience()) {
      skipsSinceWait++;
      return;
    }
    skipsSinceWait = 0;
    if (++timeoutsSinceCommit > members.faults()) {
      // More rounds have failed than there are faulty leaders, so the network is to blame.
      leaders.forgiveAll();
    } else {
      // It counts twice, since every waiting voter has paid for it.
      leaders.wastedTurn(leader, now);
      leaders.wastedTurn(leader, now);
    }
  }

  /** Notes that a round's block is notarized, and judges how soon its leader sent it. */
  void notarized(Round round, long now) {
    leaders.notarized(round.number, now);
    long previousAt = lastNotarizedAt;
    lastNotarizedAt = now;
    Block proposal = round.proposal;
    if (proposal == null || round.proposedAt > now) {
      return;
    }
    voteWait.add(Math.min(now - round.proposedAt, timeout()));
    // An honest leader with nothing new waits before it proposes an empty block.
    // One whose last block is not final yet may have had nothing new for much of the wait.
    boolean waitedForLeader = committedAt >= previousAt && committedAt <= round.proposedAt;
    if (proposal.payload().length > 0) {
      long waited =
          waitedForLeader ? Math.clamp(round.proposedAt - round.awaitedSince, 0, timeout()) : 0;
      if (waited > Math.min(tardy(proposalWait), patience())) {
        leaders.wastedTurn(members.leader(round.number), now);
      } else {
        leaders.usedTurn(members.leader(round.number));
      }
      proposalWait.add(waited);
    }
  }

  void heard(int peer, Vote vote, long now) {
    if (vote.kind() == Kind.NOTARIZE) {
      leaders.voted(peer, vote.subject().round(), now - tardy(voteWait));
    }
  }

  void committed(long now) {
    committedAt = now;
    timeoutsSinceCommit = 0;
    skipsSinceWait = 0;
  }
}
