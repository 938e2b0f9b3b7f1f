package org.quorate.consensus;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Vote.Kind;

/** Makes up for lost messages: sends the heartbeat, repeats votes, and fills peers' gaps. */
final class Repair {
  /** The most rounds whose certificates answer one gap; the peer asks again for more. */
  private static final int ROUNDS_PER_ANSWER = 32;

  private final int self;
  private final int[] others;
  private final Timing timing;
  private final BlockTree tree;
  private final PeerStatuses peers;
  private final Recovery recovery;
  private final BooleanSupplier joining;
  private final @Nullable Status[] unanswered;
  private final @Nullable Status[] answered;
  private long calling;
  private long lastBeatAt = -Timing.NEVER;
  private long proposalRepeatedAt = -Timing.NEVER;
  private long roundAtLastBeat;
  private boolean saidIdle;
  private boolean hasVoted;
  private boolean awaitsHistory;
  private long saidSlow;

  /** Peers answer a new call at once, so it changes only with the beat. */
  private long saidCall;

  private int syncMs;

  Repair(
      int self,
      Membership members,
      Timing timing,
      BlockTree tree,
      PeerStatuses peers,
      Recovery own,
      BooleanSupplier joining) {
    this.joining = joining;
    this.self = self;
    this.others = members.others(self);
    this.timing = timing;
    this.tree = tree;
    this.peers = peers;
    this.recovery = own;
    unanswered = new Status[members.size() + 1];
    answered = new Status[members.size() + 1];
  }

  /** Notes a status for the next step. Call it before {@link PeerStatuses} hears of it. */
  void received(int peer, Status status) {
    unanswered[peer] = status;
    if (status.call() != peers.call(peer)) {
      calling |= 1L << peer;
    }
  }

  /** Peers who have seen a vote expect the quick beat until they hear otherwise. */
  void voted() {
    saidIdle = false;
    hasVoted = true;
  }

  /**
   * Every peer answers each beat of a replica that is behind with certificates. While it only waits
   * for history, those would crowd that out of a thin link.
   */
  void setAwaitsHistory(boolean awaits) {
    awaitsHistory = awaits;
  }

  void setSyncMs(int ms) {
    syncMs = ms;
  }

  void beatAtOnce() {
    lastBeatAt = -Timing.NEVER;
  }

  void run(long round, long missing, boolean idle, long slowLeaders, long now, Effects effects) {
    saidIdle &= idle;
    if (slowLeaders != saidSlow && effects.due(lastBeatAt + timing.paceMs(), now)) {
      roundAtLastBeat = 0;
      beatAtOnce();
    }
    // While rounds advance, a beat that is half due goes with a vote and needs no mail of its own.
    boolean early = hasVoted && round != roundAtLastBeat && now >= lastBeatAt + timing.beatMs() / 2;
    hasVoted = false;
    boolean beat = early || effects.due(nextBeatAt(), now);
    // In a round that drags, a heartbeat can wait for a full link as the other repeats do.
    boolean drags = beat && !idle && round == roundAtLastBeat && lastBeatAt != -Timing.NEVER;
    if (beat) {
      if (round == roundAtLastBeat) {
        repeat(tree.at(round), now, effects);
      }
      roundAtLastBeat = round;
      lastBeatAt = now;
      saidIdle = idle;
      saidSlow = slowLeaders;
      saidCall = recovery.call();
      effects.due(nextBeatAt(), now);
    }
    long committed = tree.committed().round();
    for (int peer : others) {
      Status theirs = unanswered[peer];
      unanswered[peer] = null;
      boolean reply = (calling & (1L << peer)) != 0;
      if (theirs != null) {
        fillGaps(peer, theirs, round, effects);
        boolean ahead = theirs.round() > round || theirs.committed() > committed;
        boolean behind = theirs.round() < round || theirs.committed() < committed;
        reply |= saidIdle && (!theirs.idle() || (ahead && !behind));
      }
      if (beat || reply) {
        // No call is 0, so the peer does not take this status as a fresh report.
        long echo = joining.getAsBoolean() ? 0 : peers.call(peer);
        long abstains = recovery.abstainsThrough();
        Status own =
            new Status(
                recovery.incarnation(),
                saidCall,
                echo,
                round,
                committed,
                missing,
                abstains,
                idle,
                slowLeaders,
                syncMs);
        if (drags && !reply) {
          effects.repeat(peer, own);
        } else {
          effects.send(peer, own);
        }
      }
    }
    calling = 0;
  }

  private long nextBeatAt() {
    return lastBeatAt + (saidIdle || awaitsHistory ? timing.idleBeatMs() : timing.beatMs());
  }

  /** Repeats what this replica said in a round that drags, and of the block that awaits commit. */
  private void repeat(Round round, long now, Effects effects) {
    Proposal proposal = round.chosen;
    if (proposal != null
        && proposal.from() == self
        && now - Math.max(proposal.at(), proposalRepeatedAt) >= timing.timeoutMs() / 2) {
      proposalRepeatedAt = now;
      for (int peer : others) {
        if (round.vote(Kind.NOTARIZE, peer) == null) {
          effects.repeat(peer, proposal.block());
        }
      }
    }
    repeatVotes(round, effects);
    BlockId tip = tree.footing(round.number).block();
    Round uncommitted = tip == null ? null : tree.find(tip.round());
    if (uncommitted != null) {
      uncommitted.certificates().forEach(effects::repeatToAll);
      repeatVotes(uncommitted, effects);
    }
  }

  private void repeatVotes(Round round, Effects effects) {
    for (Kind kind : Kind.values()) {
      Vote own = round.vote(kind, self);
      // A finalize vote on an old disk may have been followed by a nullify vote that the disk
      // lacks.
      boolean doubtful = kind == Kind.FINALIZE && round.number <= recovery.abstainsThrough();
      if (own != null && round.lacks(kind) && !doubtful) {
        effects.repeatToAll(own);
      }
    }
  }

  /** The answer to a peer that has got no further since its last status is a repeat. */
  private void fillGaps(int peer, Status theirs, long round, Effects effects) {
    Status last = answered[peer];
    answered[peer] = theirs;
    Consumer<Message> send =
        last != null && last.round() == theirs.round() && last.committed() == theirs.committed()
            ? message -> effects.repeat(peer, message)
            : message -> effects.send(peer, message);
    QuorumCertificate lastCommit = tree.lastCommit();
    if (lastCommit != null && theirs.committed() < lastCommit.round()) {
      send.accept(lastCommit);
    }
    sendCertificates(theirs.round(), round - 1, send);
    sendCertificates(theirs.committed(), theirs.missing(), send);
  }

  private void sendCertificates(long first, long last, Consumer<Message> send) {
    for (Round round : tree.between(Math.max(first, last - ROUNDS_PER_ANSWER + 1), last)) {
      round.certificates().forEach(send);
    }
  }
}
