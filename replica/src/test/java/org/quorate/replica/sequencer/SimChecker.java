package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.quorate.base.ByteReader;
import org.quorate.consensus.Block;
import org.quorate.consensus.BlockId;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Message;
import org.quorate.consensus.QuorumCertificate;
import org.quorate.consensus.Signatures;
import org.quorate.consensus.Vote;
import org.quorate.consensus.Vote.Kind;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.TreeHead;

/**
 * Remembers all that honest replicas ever said or committed, across their crashes, and judges it.
 */
final class SimChecker {
  private record Ballot(Kind kind, BlockId subject) {}

  /** What one replica has signed in one round. */
  private static final class Signing {
    final Map<BlockId, BlockId> proposedOn = new HashMap<>();
    int proposedInRun;
    BlockId notarized;
    boolean nullified;
    int finalizedOnDisk = -1;
  }

  private final Membership members;
  private final int liars;
  private final Set<Item> certified = new HashSet<>();
  private final Map<Digest, Set<Integer>> holders = new HashMap<>();
  private final Map<Digest, Map<Integer, Boolean>> honestAcks = new HashMap<>();
  private final List<Item> log = new ArrayList<>();
  private final Set<Item> logged = new HashSet<>();
  private final Set<Integer> voted = new HashSet<>();
  private final Map<Integer, Integer> openings = new HashMap<>();
  private final Frontier tree = new Frontier();
  private final Map<Long, TreeHead> heads = new HashMap<>();
  private final Map<List<Long>, Signing> signings = new HashMap<>();
  private final Map<Ballot, Set<Integer>> honestVoters = new HashMap<>();
  private final Map<Long, Set<Ballot>> possibleQuorums = new HashMap<>();
  private final Map<BlockId, BlockId> parents = new HashMap<>();
  private final Set<BlockId> unlimited = new HashSet<>();
  private boolean closed;
  long largestCertified;
  long highestRound;
  int nullifiedAfterForgottenFinalize;

  SimChecker(Membership members, int liars) {
    this.members = members;
    this.liars = liars;
    tree.append(LocalBoard.MANIFEST);
    heads.put(1L, tree.head());
  }

  static void check(boolean condition, String broken) {
    if (!condition) {
      throw new AssertionError(broken);
    }
  }

  long size() {
    return tree.size();
  }

  void stored(int honestReplica, Digest batch) {
    holders.computeIfAbsent(batch, _ -> new HashSet<>()).add(honestReplica);
  }

  /** Judges a certificate that a worker has gathered. */
  void gathered(Certificate certificate) {
    check(
        holders.getOrDefault(certificate.digest(), Set.of()).size() >= members.quorum() - liars,
        "a batch is certified before enough honest replicas have stored it");
    certified(certificate);
  }

  /**
   * Notes an honest ack. Any leader may have the batch's certificate once the liars' acks would
   * complete a quorum, and an honest replica has verified it.
   */
  void acked(BatchHeader batch, Ack ack) {
    check(
        holders.getOrDefault(batch.digest(), Set.of()).contains(ack.replica()),
        "an ack is given before its batch is stored");
    Map<Integer, Boolean> given = honestAcks.computeIfAbsent(batch.digest(), _ -> new HashMap<>());
    given.merge(ack.replica(), ack.verified(), Boolean::logicalOr);
    if (given.size() >= members.quorum() - liars
        && given.containsValue(true)
        && batch.items().stream().allMatch(item -> item.key() < SimWorkers.FIRST_INVALID)) {
      certified.addAll(batch.items());
    }
  }

  void certified(Certificate certificate) {
    certified.addAll(certificate.header().items());
  }

  /** Tells whether the log has answered the item, by taking it or by ruling it out for good. */
  boolean isSettled(Item item) {
    return switch (item.kind()) {
      case BALLOT -> closed || voted.contains(item.key());
      case CLOSE, EXTENSION, AMENDMENT -> closed;
      case OPENING -> logged.contains(item) || openings.getOrDefault(item.key(), 0) == 4;
    };
  }

  void committed(long position, Item item) {
    if (position < size()) {
      check(log.get((int) position - 1).equals(item), "two honest logs differ");
      return;
    }
    check(certified.contains(item), "an entry without a valid certificate is in the log");
    check(!isSettled(item), "the log breaks the ledger's rule");
    check(closed || item.kind() != Item.Kind.OPENING, "an opening precedes the close");
    switch (item.kind()) {
      case BALLOT -> voted.add(item.key());
      case CLOSE -> closed = true;
      case EXTENSION, AMENDMENT -> check(false, "no simulated worker makes such an entry");
      case OPENING -> openings.merge(item.key(), 1, Integer::sum);
    }
    log.add(item);
    logged.add(item);
    tree.append(Hash.of(item.leafHash()));
  }

  /** Beyond every head if it is not in the log. */
  long positionOf(Item item) {
    return logged.contains(item) ? log.lastIndexOf(item) + 1L : Long.MAX_VALUE;
  }

  void reachedSize(long size) {
    if (size == size()) {
      heads.computeIfAbsent(size, _ -> tree.head());
    }
  }

  private TreeHead head(long size) {
    check(size <= size(), "a head is signed before it is committed");
    return heads.computeIfAbsent(
        size,
        _ -> {
          Frontier prefix = new Frontier();
          prefix.append(LocalBoard.MANIFEST);
          log.subList(0, (int) size - 1).forEach(item -> prefix.append(Hash.of(item.leafHash())));
          return prefix.head();
        });
  }

  void served(long size, byte[] note) {
    List<byte[]> signatures =
        ByteReader.whole(
            note, in -> in.countedList(members.size(), from -> from.raw(Signatures.BYTES)));
    check(
        members.isQuorum(signatures.stream().map(FakeKeys::signer).toList()),
        "a head is served without a quorum");
    signatures.forEach(signature -> signedHead(FakeKeys.signer(signature), size, signature));
    largestCertified = Math.max(largestCertified, size);
  }

  void signedHead(int replica, long size, byte[] signature) {
    check(
        new FakeKeys(replica).verifies(head(size), Map.of(replica, signature)), "a head is wrong");
  }

  /** Notes a message from anyone. */
  void saw(Message message) {
    if (message instanceof Block block) {
      parents.put(block.id(), block.parent());
      if (Payload.isFirstVersion(block.payload())) {
        unlimited.add(block.id());
      }
    }
  }

  BlockId parentOf(BlockId block) {
    return parents.getOrDefault(block, BlockId.GENESIS);
  }

  /**
   * Judges a message from an honest replica.
   *
   * @param disk counts the times that this replica has lost durable data
   * @param run counts its starts. An early proposal is not synced, so a crash may forget it
   */
  void said(int replica, int disk, int run, Message message) {
    if (message instanceof Block block) {
      Signing signing = signing(replica, block.round());
      if (signing.proposedOn.containsValue(block.id())) {
        return;
      }
      if (signing.proposedInRun != run) {
        check(signing.notarized == null, "proposed in a round that it voted in before it started");
        signing.proposedInRun = run;
        signing.proposedOn.clear();
      }
      check(
          Payload.decode(block.payload()).stream().allMatch(one -> FakeKeys.isValid(members, one)),
          "proposed a false certificate");
      signing.proposedOn.putIfAbsent(block.parent(), block.id());
      check(signing.proposedOn.containsValue(block.id()), "proposed twice on one parent");
      check(signing.proposedOn.size() <= 2, "proposed three times");
    } else if (message instanceof Vote vote) {
      voted(replica, disk, vote);
      count(replica, new Ballot(vote.kind(), vote.subject()));
    } else if (message instanceof QuorumCertificate certificate) {
      check(certificate.verifies(members, new FakeKeys(replica)), "passed on a false certificate");
      // A vote that was synced just before a crash may first be seen here.
      if (certificate.signatures().stream().anyMatch(one -> one.replica() == replica)) {
        count(replica, new Ballot(certificate.kind(), certificate.subject()));
      }
    }
  }

  private void voted(int replica, int disk, Vote vote) {
    Signing signing = signing(replica, vote.subject().round());
    highestRound = Math.max(highestRound, vote.subject().round());
    switch (vote.kind()) {
      case NOTARIZE -> {
        check(
            signing.notarized == null || signing.notarized.equals(vote.subject()),
            "notarized two blocks in one round");
        check(
            !unlimited.contains(vote.subject()), "notarized a block with no limit on revocations");
        signing.notarized = vote.subject();
        checkAncestry(vote.subject());
      }
      case FINALIZE -> {
        check(!signing.nullified, "finalized a round that it had nullified");
        signing.finalizedOnDisk = disk;
      }
      case NULLIFY -> {
        // The one exception: a finalize vote lost with the disk, in a round that a quorum gave up.
        check(signing.finalizedOnDisk != disk, "nullified a round that it had finalized");
        if (signing.finalizedOnDisk >= 0 && !signing.nullified) {
          nullifiedAfterForgottenFinalize++;
        }
        signing.nullified = true;
      }
    }
  }

  private void checkAncestry(BlockId block) {
    if (parents.containsKey(block)) {
      BlockId parent = parentOf(block);
      check(
          parent.equals(BlockId.GENESIS)
              || possibleQuorums
                  .getOrDefault(parent.round(), Set.of())
                  .contains(new Ballot(Kind.NOTARIZE, parent)),
          "notarized a block whose parent is not notarized");
      for (long round = parentOf(block).round() + 1; round < block.round(); round++) {
        check(
            ofKind(possibleQuorums.getOrDefault(round, Set.of()), Kind.FINALIZE) == 0,
            "notarized a block that skips a round that can be finalized");
      }
    }
  }

  /** Fails as soon as the liars could make conflicting certificates, whether or not they do. */
  private void count(int replica, Ballot ballot) {
    Set<Integer> voters = honestVoters.computeIfAbsent(ballot, _ -> new HashSet<>());
    if (voters.add(replica) && voters.size() + liars >= members.quorum()) {
      Set<Ballot> round =
          possibleQuorums.computeIfAbsent(ballot.subject().round(), _ -> new HashSet<>());
      round.add(ballot);
      check(ofKind(round, Kind.NOTARIZE) <= 1, "two blocks of one round can be notarized");
      check(
          ofKind(round, Kind.FINALIZE) == 0 || ofKind(round, Kind.NULLIFY) == 0,
          "a round can be both finalized and nullified");
    }
  }

  private static long ofKind(Set<Ballot> ballots, Kind kind) {
    return ballots.stream().filter(ballot -> ballot.kind() == kind).count();
  }

  private Signing signing(int replica, long round) {
    return signings.computeIfAbsent(List.of((long) replica, round), _ -> new Signing());
  }
}
