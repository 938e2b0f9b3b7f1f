package org.quorate.consensus;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Vote.Kind;

/** All that is known of one round: a few blocks, and one vote of each kind per replica. */
final class Round {
  private static final int KINDS = 3;

  final long number;

  /** What those who may lead it have sent, oldest first: at most two blocks from each. */
  final List<Proposal> proposals = new ArrayList<>();

  /** The proposal that this replica has voted for, or else the one that it hopes to. */
  @Nullable Proposal chosen;

  /** When this replica entered the round, if it did since it started. */
  long enteredAt = Timing.NEVER;

  /** The leader that this replica first waited for, or 0. */
  int awaited;

  /** Since when this replica had been waiting for the proposal, if it was. */
  long awaitedSince = Timing.NEVER;

  /** A block that a certificate or a certified child vouches for. */
  @Nullable Block fetched;

  /** Whether the application has been shown a proposal before the round began. */
  boolean foreseen;

  /** Whether the application refused the chosen proposal. */
  boolean refused;

  private final Membership members;
  private final @Nullable Vote[][] votes;
  private final long[] forged = new long[KINDS];
  private final @Nullable QuorumCertificate[] certificates = new QuorumCertificate[KINDS];
  private long givenUp;
  private long leaders;

  Round(long number, Membership members) {
    this.number = number;
    this.members = members;
    votes = new Vote[KINDS][members.size() + 1];
  }

  /** Keeps a sender's first block, and one more on another parent, since the first may be early. */
  void add(Proposal proposal) {
    List<Proposal> earlier = proposalsFrom(proposal.from());
    if (earlier.isEmpty()
        || (earlier.size() == 1
            && !earlier.getFirst().block().parent().equals(proposal.block().parent()))) {
      proposals.add(proposal);
    }
  }

  List<Proposal> proposalsFrom(int replica) {
    return proposals.stream().filter(proposal -> proposal.from() == replica).toList();
  }

  /**
   * Notes who leads in this replica's view. An earlier leader may have proposed, and still counts.
   */
  void addLeader(int replica) {
    leaders |= 1L << replica;
  }

  boolean isLedBy(int replica) {
    return (leaders & (1L << replica)) != 0;
  }

  /** Keeps a replica's first vote of a kind, unchecked. Returns false for any later one. */
  boolean add(int from, Vote vote) {
    if (vote(vote.kind(), from) != null) {
      return false;
    }
    votes[vote.kind().code][from] = vote;
    if (vote.kind() == Kind.NULLIFY) {
      giveUp(from);
    }
    return true;
  }

  @Nullable Vote vote(Kind kind, int from) {
    return votes[kind.code][from];
  }

  /**
   * Returns a certificate if the votes for a subject make one. Signatures are checked only once a
   * quorum is there, in one batch; a forged vote is not counted again.
   */
  @Nullable QuorumCertificate certify(Kind kind, BlockId subject, Signatures signatures) {
    List<ReplicaSignature> matching = matching(kind, subject);
    if (matching.size() < members.quorum()) {
      return null;
    }
    boolean[] valid = signatures.verify(Vote.statement(kind, subject), matching);
    for (int i = 0; i < valid.length; i++) {
      if (!valid[i]) {
        forged[kind.code] |= 1L << matching.get(i).replica();
      }
    }
    matching = matching(kind, subject);
    return matching.size() < members.quorum()
        ? null
        : new QuorumCertificate(kind, subject, matching.subList(0, members.quorum()));
  }

  /** Returns the number of notarize votes for the block that has the most. */
  int leadingVotes() {
    int most = 0;
    BlockId counted = null;
    for (Vote vote : votes[Kind.NOTARIZE.code]) {
      if (vote != null && !vote.subject().equals(counted)) {
        counted = vote.subject();
        most = Math.max(most, matching(Kind.NOTARIZE, counted).size());
      }
    }
    return most;
  }

  private List<ReplicaSignature> matching(Kind kind, BlockId subject) {
    List<ReplicaSignature> matching = new ArrayList<>();
    for (int replica = 1; replica <= members.size(); replica++) {
      Vote vote = vote(kind, replica);
      boolean spoiled = (forged[kind.code] & (1L << replica)) != 0;
      if (vote != null && !spoiled && vote.subject().equals(subject)) {
        matching.add(new ReplicaSignature(replica, vote.signature()));
      }
    }
    return matching;
  }

  /** Notes that a replica has said that it will never finalize this round. */
  void giveUp(int replica) {
    givenUp |= 1L << replica;
  }

  boolean hasGivenUp(int replica) {
    return (givenUp & (1L << replica)) != 0;
  }

  int givenUpCount() {
    return Long.bitCount(givenUp);
  }

  @Nullable QuorumCertificate certificate(Kind kind) {
    return certificates[kind.code];
  }

  void put(QuorumCertificate certificate) {
    certificates[certificate.kind().code] = certificate;
  }

  /** Tells whether a certificate of this kind would be news. A finalization settles the round. */
  boolean lacks(Kind kind) {
    return certificate(kind) == null && certificate(Kind.FINALIZE) == null;
  }

  /** Returns the strongest certificate for a real block of this round. */
  @Nullable QuorumCertificate notarization() {
    QuorumCertificate finalization = certificate(Kind.FINALIZE);
    return finalization != null ? finalization : certificate(Kind.NOTARIZE);
  }

  List<QuorumCertificate> certificates() {
    List<QuorumCertificate> held = new ArrayList<>();
    for (QuorumCertificate certificate : certificates) {
      if (certificate != null) {
        held.add(certificate);
      }
    }
    return held;
  }

  @Nullable Block block(BlockId id) {
    if (fetched != null && fetched.id().equals(id)) {
      return fetched;
    }
    Proposal proposal = proposal(id);
    return proposal == null ? null : proposal.block();
  }

  @Nullable Proposal proposal(BlockId id) {
    for (Proposal proposal : proposals) {
      if (proposal.block().id().equals(id)) {
        return proposal;
      }
    }
    return null;
  }
}
