package org.quorate.consensus;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Vote.Kind;

/** The rounds after the last committed block, and the chains that run through them. */
final class BlockTree {
  /** A replica that lags keeps this many recent rounds, and fetches the rest from its peers. */
  private static final int RECENT_ROUNDS = 128;

  /**
   * The way from the committed block to a certified one.
   *
   * @param blocks those held, oldest first, ending at the certified block
   * @param absent the block at which the walk back stopped short, or null if the chain is whole
   */
  record Chain(List<Block> blocks, @Nullable BlockId absent) {}

  /**
   * What a proposal may build on.
   *
   * @param block a notarized block after which every round is nullified, or null if none is known
   * @param missing the round whose certificate is lacking, or 0
   */
  record Footing(@Nullable BlockId block, long missing) {}

  private final Membership members;
  private final TreeMap<Long, Round> rounds = new TreeMap<>();
  private final TreeMap<Long, QuorumCertificate> finalizations = new TreeMap<>();
  private BlockId committed = BlockId.GENESIS;
  private @Nullable QuorumCertificate lastCommit;

  BlockTree(Membership members, @Nullable QuorumCertificate lastCommit) {
    this.members = members;
    if (lastCommit != null) {
      markCommitted(lastCommit);
    }
  }

  /** Takes in a journal, and returns the last round that it shows to have ended. */
  long restore(int self, List<Message> journal) {
    long floor = committed().round();
    long ended = floor;
    for (Message message : journal) {
      if (message instanceof Block block && block.round() > floor) {
        at(block.round()).proposals.add(Proposal.restored(block));
      } else if (message instanceof Vote vote && vote.subject().round() > floor) {
        at(vote.subject().round()).add(self, vote);
      } else if (message instanceof QuorumCertificate certificate && certificate.round() > floor) {
        put(certificate);
        ended = Math.max(ended, certificate.round());
      }
    }
    return ended;
  }

  /** Returns the shortest journal from which {@link #restore} learns all that it must. */
  List<Message> snapshot(int self) {
    List<Message> journal = new ArrayList<>();
    for (Round round : rounds.values()) {
      journal.addAll(round.certificates());
      round.proposals.stream()
          .filter(one -> isNeeded(one, round, self))
          .forEach(one -> journal.add(one.block()));
      Stream.of(
              round.fetched,
              round.vote(Kind.NOTARIZE, self),
              round.vote(Kind.NULLIFY, self),
              round.vote(Kind.FINALIZE, self))
          .filter(Objects::nonNull)
          .forEach(journal::add);
    }
    return journal;
  }

  /** Anyone who might lead can send a block, and most of those must not reach the disk. */
  private boolean isNeeded(Proposal proposal, Round round, int self) {
    Vote own = round.vote(Kind.NOTARIZE, self);
    return proposal.isRestored()
        || (own != null && own.subject().equals(proposal.block().id()))
        || isNotarized(proposal.block().id());
  }

  BlockId committed() {
    return committed;
  }

  @Nullable QuorumCertificate lastCommit() {
    return lastCommit;
  }

  long highestFinalized() {
    return finalizations.isEmpty() ? committed().round() : finalizations.lastKey();
  }

  /** Returns the earliest finalization whose block is not yet committed here. */
  @Nullable QuorumCertificate nextFinalization() {
    return finalizations.isEmpty() ? null : finalizations.firstEntry().getValue();
  }

  Round at(long number) {
    return rounds.computeIfAbsent(number, _ -> new Round(number, members));
  }

  @Nullable Round find(long number) {
    return rounds.get(number);
  }

  Collection<Round> between(long first, long last) {
    return first > last ? List.of() : rounds.subMap(first, true, last, true).values();
  }

  boolean isNews(Kind kind, long number) {
    Round round = find(number);
    return number > committed().round() && (round == null || round.lacks(kind));
  }

  void put(QuorumCertificate certificate) {
    at(certificate.round()).put(certificate);
    if (certificate.kind() == Kind.FINALIZE) {
      finalizations.put(certificate.round(), certificate);
      long keptFrom = finalizations.lastKey() - RECENT_ROUNDS;
      long keptThrough = finalizations.firstKey();
      if (keptThrough < keptFrom) {
        rounds.subMap(keptThrough, false, keptFrom, false).clear();
        finalizations.subMap(keptThrough, false, keptFrom, false).clear();
      }
    }
  }

  void markCommitted(QuorumCertificate finalization) {
    markCommitted(finalization.subject(), finalization);
  }

  /** The finalization is the latest known, which may be of an earlier block. */
  void markCommitted(BlockId block, @Nullable QuorumCertificate finalization) {
    committed = block;
    lastCommit = finalization;
    rounds.headMap(block.round(), true).clear();
    finalizations.headMap(block.round(), true).clear();
  }

  /**
   * Walks back from a block. A chain that passes the committed block by, which takes more than f
   * liars, stays absent for ever: the replica stops rather than change its history.
   */
  Chain chainTo(BlockId tip) {
    List<Block> newestFirst = new ArrayList<>();
    BlockId next = tip;
    while (!next.equals(committed())) {
      Round round = find(next.round());
      Block block = round == null ? null : round.block(next);
      if (block == null) {
        return new Chain(newestFirst.reversed(), next);
      }
      newestFirst.add(block);
      next = block.parent();
    }
    return new Chain(newestFirst.reversed(), null);
  }

  /** Returns the latest block that a proposal in the given round may build on. */
  Footing footing(long number) {
    for (long earlier = number - 1; earlier > committed().round(); earlier--) {
      Round round = find(earlier);
      QuorumCertificate notarization = round == null ? null : round.notarization();
      if (notarization != null) {
        return new Footing(notarization.subject(), 0);
      }
      if (!isNullified(earlier)) {
        return new Footing(null, earlier);
      }
    }
    return new Footing(committed(), 0);
  }

  /**
   * Checks Simplex's rule for a proposal: its parent is notarized, the rounds between nullified.
   */
  Footing footing(Block proposal) {
    BlockId parent = proposal.parent();
    if (parent.round() < highestFinalized()) {
      return new Footing(null, 0);
    }
    for (long skipped = proposal.round() - 1; skipped > parent.round(); skipped--) {
      if (!isNullified(skipped)) {
        return new Footing(null, skipped);
      }
    }
    return isNotarized(parent) ? new Footing(parent, 0) : new Footing(null, parent.round());
  }

  boolean isNotarized(BlockId block) {
    Round round = find(block.round());
    QuorumCertificate notarization = round == null ? null : round.notarization();
    return notarization != null ? notarization.subject().equals(block) : block.equals(committed());
  }

  private boolean isNullified(long number) {
    Round round = find(number);
    return round != null && round.certificate(Kind.NULLIFY) != null;
  }
}
