package org.quorate.consensus;

import java.util.Arrays;
import org.quorate.base.RecentMedian;
import org.quorate.consensus.Vote.Kind;

/**
 * Decides who leads a round, when it may propose, and when to give up on it. Simplex is safe
 * whoever proposes and whenever a replica gives up, so nothing here bears on safety. The clock of a
 * round runs only while there is work, and the time-out grows only when rounds end, so neither an
 * idle day nor an outage leaves anything to undo.
 *
 * <p>A leader gets only a short <em>patience</em> to send a block that can be voted for. The full
 * time-out is for the votes on such a block, which are not the leader's doing.
 *
 * <p>Every wait that can end a round grows for as long as it proves too short and nothing is
 * committed. One that did not would stop the board on any link that is slower than that wait.
 */
final class Pacemaker {
  private static final int LEAST_SAMPLES = 9;

  /**
   * The time-out is at least this many times the usual wait from a proposal to its notarization.
   * That wait is one message delay, and a round takes three.
   */
  private static final int SLOWNESS_FACTOR = 6;

  /** The patience is this many times the usual wait for a proposal. */
  private static final int PATIENCE_FACTOR = 4;

  /** It also lets work reach the leader, and a block come back, with one delay to spare. */
  private static final int DELAYS_OF_PATIENCE = 3;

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
  private final LeaderRing ring;
  private final Abstentions abstentions;
  private final DiskPace disks;
  private final RecentMedian proposalWait;
  private final RecentMedian voteWait;
  private long lastNotarizedAt = -Timing.NEVER;
  private long committedAt = -Timing.NEVER;
  private long nextProposalAt = -Timing.NEVER;
  private long pacedRound;
  private long slowLeaders;
  private int timeoutsSinceCommit;
  private int skipsSinceWait;
  private long workSince = Timing.NEVER;

  Pacemaker(int self, Membership members, Timing timing, PeerStatuses peers) {
    this.self = self;
    this.members = members;
    this.timing = timing;
    this.peers = peers;
    leaders = new Leaders(members, timing, peers);
    ring = new LeaderRing(members);
    abstentions = new Abstentions(members, peers);
    disks = new DiskPace(self, members, peers, MAX_SILENCE_FACTOR * timing.timeoutMs());
    // With a sample for each leader, f slow ones cannot move a median.
    int samples = Math.max(LEAST_SAMPLES, members.size());
    proposalWait = new RecentMedian(samples, timing.timeoutMs() / PATIENCE_FACTOR);
    voteWait = new RecentMedian(samples, 0);
  }

  DiskPace disks() {
    return disks;
  }

  LeaderRing ring() {
    return ring;
  }

  long delayMs() {
    return voteWait.value();
  }

  /** Tells whether messages take longer than the pace, so that they set the length of a round. */
  boolean isFar() {
    return voteWait.value() > timing.paceMs();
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
            Math.max(PATIENCE_FACTOR * proposalWait.value(), DELAYS_OF_PATIENCE * voteWait.value()),
            SYNCS_OF_PATIENCE * disks.syncMs());
    return timeoutsSinceCommit > members.faults()
        ? timeout()
        : Math.clamp(usual, timing.timeoutMs() / LEAST_PATIENCE_PART, timeout());
  }

  /** A wait beyond this is worth passing a replica over for, though not giving a round up. */
  private long tardyVote() {
    long usual = Math.max(voteWait.value() * 3 / 2, TARDY_FACTOR * disks.syncMs());
    return Math.max(timing.paceMs(), usual);
  }

  private long tardyProposal() {
    return Math.min(Math.max(tardyVote(), TARDY_FACTOR * proposalWait.value()), patience());
  }

  /** Returns the time from which a peer counts as silent. */
  long silentAt(int peer) {
    long syncs = DiskPace.SYNCS_OF_SILENCE * Math.min(disks.syncMs(), peers.syncMs(peer));
    return peers.silentAt(
        peer, Math.min(timeout(), MAX_SILENCE_FACTOR * timing.timeoutMs()) + syncs);
  }

  /**
   * Returns the time from which a round no longer waits for a peer. A live one is silent too while
   * its block fills its link, so it gets twice the longest silence that it has come back from since
   * the last commit. Each mistake thus doubles the wait, and a dead peer never lengthens it.
   */
  private long goneAt(int peer) {
    return Math.max(silentAt(peer), peers.silentAt(peer, 2 * peers.longestSilence(peer)));
  }

  /** Starts the round's clock when there is work, and clears it when there is none. */
  void setWorking(boolean working, long now) {
    workSince = working ? Math.min(workSince, now) : Timing.NEVER;
  }

  boolean isWorking() {
    return workSince != Timing.NEVER;
  }

  /**
   * Sets the pace by a round's proposal. Far apart it is the longest, since rounds overlap there,
   * and it counts from when the block was sent.
   */
  void pace(Proposal proposal) {
    if (proposal.block().round() > pacedRound) {
      pacedRound = proposal.block().round();
      long sentAt = proposal.at() - (proposal.from() == self ? 0 : voteWait.value());
      nextProposalAt =
          isFar()
              ? sentAt + timing.longestPaceMs()
              : proposal.at() + timing.paceAfter(proposal.block());
    }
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
    int leader = ring.leader(round.number);
    boolean voted = round.vote(Kind.NOTARIZE, self) != null;
    if (round.chosen == null) {
      // With no work this is never, so the pause between two bursts is not held against a leader.
      round.awaitedSince = Math.max(leaderOwesSince(), committedAt);
    }
    if (round.awaited == 0 || !isWorking()) {
      round.awaited = leader;
    }
    if (!isWorking() && round.givenUpCount() == 0) {
      return Timing.NEVER;
    }
    long full = workSince + timeout();
    boolean cannotBeFinalized = round.givenUpCount() > members.faults();
    if (skipsSinceWait >= members.size()) {
      // Every leader in turn was skipped, so the guesses are at fault: act on facts alone.
      if (cannotBeFinalized || (isWorking() && isDoomedByAbstentions(round, leader, now))) {
        return workSince + timing.paceMs();
      }
      // While a quorum is heard, the full wait is kept for the turn of one of them.
      boolean awaited = isWorking() && round.chosen == null && leader != self;
      return awaited && hearsQuorum(now) ? Math.min(full, goneAt(leader)) : full;
    }
    if (cannotBeFinalized || round.refused || cannotReachQuorum(round, now)) {
      return now;
    }
    Proposal chosen = round.chosen;
    if (voted && chosen != null && round.givenUpCount() > 0) {
      // A leader that shows its block to too few gets no more time than one that shows none.
      return Math.min(full, Math.max(workSince, chosen.at()) + patience());
    }
    if (leader == self || voted) {
      return full;
    }
    if (isWorking() && hasLeft(leader, round)) {
      return now;
    }
    return isWorking() ? Math.min(leaderOwesSince() + patience(), goneAt(leader)) : full;
  }

  /** The replicas that this one would pass over, as {@link Status#slowLeaders}. */
  long slowLeaders() {
    return slowLeaders;
  }

  /**
   * Forms this replica's opinion of its peers, and its view of who leads.
   *
   * @param openRounds the rounds since the last finalized one. After n of them everyone leads in
   *     turn, so progress never rests on opinions
   */
  void judge(long openRounds, long now, Effects effects) {
    slowLeaders = 0;
    for (int peer = 1; peer <= members.size(); peer++) {
      if (peer != self) {
        boolean slow = leaders.lags(peer, tardyVote(), now) || leaders.isBenched(peer, now);
        slowLeaders |= slow ? 1L << (peer - 1) : 0;
        effects.due(leaders.absentSince(peer) + tardyVote() + 1, now);
      }
    }
    ring.update(replica -> openRounds > members.size() ? 0 : opinionOf(replica, now));
  }

  private long opinionOf(int replica, long now) {
    if (replica == self) {
      return slowLeaders;
    }
    return now < silentAt(replica) ? peers.slowLeaders(replica) : 0;
  }

  /** True if the leader abstains, or a replica without which too few are heard. */
  private boolean isDoomedByAbstentions(Round round, int leader, long now) {
    int abstaining = 0;
    int silent = 0;
    for (int peer : members.others(self)) {
      if (now >= goneAt(peer)) {
        silent++;
      } else if (abstentions.believe(peer, round.number)) {
        if (peer == leader) {
          return true;
        }
        abstaining++;
      }
    }
    return abstaining > 0 && abstaining + silent > members.faults();
  }

  private boolean hearsQuorum(long now) {
    return 1 + Arrays.stream(members.others(self)).filter(peer -> now < goneAt(peer)).count()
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
                  && now < goneAt(replica)
                  && leaders.absentSince(replica) >= now - patience());
      if (present && round.vote(Kind.NOTARIZE, replica) == null) {
        undecided++;
      }
    }
    return undecided + round.leadingVotes() < members.quorum();
  }

  /** Notes that this replica nullifies its round, either at once or after waiting for it. */
  void gaveUp(Round round, long now) {
    int leader = round.chosen == null ? round.awaited : round.chosen.from();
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
  void notarized(Round round, BlockId block, long now) {
    leaders.notarized(round.number, now);
    long previousAt = lastNotarizedAt;
    lastNotarizedAt = now;
    Proposal proposal = round.proposal(block);
    if (proposal == null || proposal.at() > now) {
      return;
    }
    pace(proposal);
    if (round.enteredAt > now) {
      // This replica lagged, so its waits say nothing of the board.
      return;
    }
    voteWait.add(Math.min(now - Math.max(proposal.at(), round.enteredAt), timeout()));
    // An honest leader with nothing new waits before it proposes an empty block.
    // One whose last block is not final yet may have had nothing new for much of the wait.
    boolean waitedForLeader = committedAt >= previousAt && committedAt <= proposal.at();
    if (proposal.block().payload().length > 0) {
      long waited =
          waitedForLeader ? Math.clamp(proposal.at() - round.awaitedSince, 0, timeout()) : 0;
      if (waited > tardyProposal()) {
        leaders.wastedTurn(proposal.from(), now);
      } else {
        leaders.usedTurn(proposal.from());
      }
      proposalWait.add(waited);
    }
  }

  void heard(int peer, Vote vote, long now) {
    if (vote.kind() == Kind.NOTARIZE) {
      leaders.voted(peer, vote.subject().round(), now - tardyVote());
    }
  }

  void committed(long now) {
    committedAt = now;
    abstentions.committed();
    peers.forgetSilences();
    timeoutsSinceCommit = 0;
    skipsSinceWait = 0;
  }
}
