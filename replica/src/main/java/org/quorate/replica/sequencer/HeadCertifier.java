package org.quorate.replica.sequencer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Timing;
import org.quorate.tlog.TreeHead;

/**
 * Signs this replica's heads and gathers a quorum of signatures on them. It keeps nothing on disk:
 * whoever lacks a certified head for its latest size asks the others to sign again.
 *
 * <p>Voters wait only at the replicas whose batches a commit holds. Under load the others get the
 * signature with the next round's vote, which saves a third of all messages.
 */
final class HeadCertifier {
  /** Of many commits in one turn, only this many latest are signed: no peer waits for the rest. */
  private static final int MAX_SIGNED_PER_TURN = 4;

  /** Sizes remembered for each replica: a few seconds of rounds, by which replicas may differ. */
  private static final int MAX_SIZES = 256;

  /** A signature waits this long at most for other mail, and only if the last was as recent. */
  private static final long POSTPONED_MS = 30;

  /** The same on a busy board, whose next round is a long beat away. */
  private static final long BUSY_POSTPONED_MS = 70;

  /** The board is busy if its last two heads added this many entries. */
  private static final int BUSY_ENTRIES = 16;

  private record Own(TreeHead head, byte[] signature) {}

  /** A peer's signature, checked only when it could complete a quorum. */
  private static final class Offer {
    final byte[] signature;

    boolean forged;

    Offer(byte[] signature) {
      this.signature = signature;
    }
  }

  private final int[] others;
  private final Membership members;
  private final Heads heads;
  private final Timing timing;
  private final ArrayDeque<TreeHead> unsigned = new ArrayDeque<>();
  private final TreeMap<Long, Own> signed = new TreeMap<>();
  private final List<TreeMap<Long, Offer>> offers = new ArrayList<>();
  private final boolean[] asking;
  private final BitSet waiting = new BitSet();
  private final List<List<HeadVote>> postponed = new ArrayList<>();
  private long sizeBeforeLatest;
  private long signedAt = -Timing.NEVER;
  private long postponedUntil = Timing.NEVER;
  private @Nullable Own latest;
  private long askAt = Timing.NEVER;
  private long certifiedSize;
  private byte[] certifiedNote = new byte[0];

  HeadCertifier(int self, Membership members, Heads heads, Timing timing) {
    this.others = members.others(self);
    this.members = members;
    this.heads = heads;
    this.timing = timing;
    asking = new boolean[members.size() + 1];
    for (int replica = 0; replica <= members.size(); replica++) {
      offers.add(new TreeMap<>());
      postponed.add(new ArrayList<>());
    }
  }

  long certifiedSize() {
    return certifiedSize;
  }

  byte[] certifiedNote() {
    return certifiedNote;
  }

  /** Notes a committed head, larger than any before, for the next {@link #run}. */
  void committed(TreeHead head) {
    unsigned.addLast(head);
    if (unsigned.size() > MAX_SIGNED_PER_TURN) {
      unsigned.removeFirst();
    }
  }

  /** Notes a replica that has voters waiting for the next head. */
  void awaitedBy(int origin) {
    waiting.set(origin);
  }

  void receive(int peer, HeadVote vote) {
    asking[peer] |= vote.asking();
    if (vote.size() > certifiedSize) {
      offers.get(peer).putIfAbsent(vote.size(), new Offer(vote.signature()));
      trim(offers.get(peer));
    }
  }

  /**
   * Signs, asks, answers and certifies. Call it only when caught up, with every commit durable.
   *
   * @return when to run again at the latest
   */
  long run(long now, EnvelopeBuilder mail, EnvelopeBuilder repeats) {
    boolean first = latest == null;
    for (TreeHead head; (head = unsigned.pollFirst()) != null; ) {
      Own own = new Own(head, heads.sign(head));
      signed.put(head.size(), own);
      trim(signed);
      long wait = head.size() - sizeBeforeLatest < BUSY_ENTRIES ? POSTPONED_MS : BUSY_POSTPONED_MS;
      sizeBeforeLatest = latest == null ? head.size() : latest.head().size();
      latest = own;
      askAt = now + timing.beatMs();
      for (int peer : others) {
        postponed.get(peer).add(new HeadVote(head.size(), own.signature(), first));
      }
      postponedUntil = now - signedAt > wait ? now : Math.min(postponedUntil, now + wait);
      signedAt = now;
    }
    sendPostponed(now, mail);
    for (Own own : signed.descendingMap().values()) {
      if (certify(own)) {
        break;
      }
    }
    signed.headMap(certifiedSize, true).clear();
    if (signed.isEmpty()) {
      askAt = Timing.NEVER;
    }
    boolean ask = now >= askAt;
    for (int peer : others) {
      if (latest != null && (ask || asking[peer])) {
        repeats.add(peer, new HeadVote(latest.head().size(), latest.signature(), ask));
      }
      asking[peer] = false;
      offers.get(peer).headMap(certifiedSize, true).clear();
    }
    if (ask) {
      askAt = now + timing.beatMs();
    }
    return Math.min(askAt, postponedUntil);
  }

  private void sendPostponed(long now, EnvelopeBuilder mail) {
    boolean left = false;
    for (int peer : others) {
      if (now >= postponedUntil || waiting.get(peer) || mail.hasMailFor(peer)) {
        postponed.get(peer).forEach(vote -> mail.add(peer, vote));
        postponed.get(peer).clear();
      }
      left |= !postponed.get(peer).isEmpty();
    }
    waiting.clear();
    postponedUntil = left ? postponedUntil : Timing.NEVER;
  }

  private boolean certify(Own own) {
    long size = own.head().size();
    Map<Integer, byte[]> chosen = new TreeMap<>();
    for (int peer : others) {
      Offer offer = offers.get(peer).get(size);
      if (offer != null && !offer.forged && chosen.size() + 1 < members.quorum()) {
        chosen.put(peer, offer.signature);
      }
    }
    if (chosen.size() + 1 < members.quorum()) {
      return false;
    }
    if (!heads.verifies(own.head(), chosen)) {
      return markForged(own.head(), chosen.keySet()) && certify(own);
    }
    List<byte[]> signatures = new ArrayList<>(List.of(own.signature()));
    signatures.addAll(chosen.values());
    certifiedSize = size;
    certifiedNote = heads.assemble(own.head(), signatures);
    return true;
  }

  /** Checks these peers' signatures one by one, and tells whether any is forged. */
  private boolean markForged(TreeHead head, Set<Integer> peers) {
    boolean any = false;
    for (int peer : peers) {
      Offer offer = Objects.requireNonNull(offers.get(peer).get(head.size()));
      offer.forged = !heads.verifies(head, Map.of(peer, offer.signature));
      any |= offer.forged;
    }
    return any;
  }

  private static void trim(NavigableMap<Long, ?> bySize) {
    if (bySize.size() > MAX_SIZES) {
      bySize.pollFirstEntry();
    }
  }
}
