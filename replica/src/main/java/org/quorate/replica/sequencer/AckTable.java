package org.quorate.replica.sequencer;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Timing;

/**
 * Gathers the acks that replicas send straight here, so that a leader has a batch's certificate as
 * soon as its origin does. It may forget anything, since the origin spreads a certificate too.
 */
final class AckTable {
  /** The most acks kept from one replica. */
  static final int MAX_PER_SIGNER = 8192;

  static final long KEPT_MS = 1000;

  /** How long a forger's acks are ignored, which bounds the checking that it can cause. */
  static final long DISTRUST_MS = 10_000;

  private static final class Gathered {
    final long since;
    final @Nullable Ack[] bySigner;
    @Nullable BatchHeader header;
    int signers;

    Gathered(Membership members, long since) {
      this.since = since;
      bySigner = new Ack[members.size() + 1];
    }
  }

  private final Membership members;
  private final Predicate<List<Certificate>> checker;
  private final BiFunction<Digest, List<Ack>, boolean[]> ackChecker;
  private final SequencedMap<Digest, Gathered> batches = new LinkedHashMap<>();
  private final Set<Gathered> whole = new LinkedHashSet<>();
  private final int[] held;
  private final long[] distrustedUntil;

  AckTable(
      Membership members,
      Predicate<List<Certificate>> checker,
      BiFunction<Digest, List<Ack>, boolean[]> ackChecker) {
    this.members = members;
    this.checker = checker;
    this.ackChecker = ackChecker;
    held = new int[members.size() + 1];
    distrustedUntil = new long[members.size() + 1];
    Arrays.fill(distrustedUntil, -Timing.NEVER);
  }

  /**
   * Keeps an ack, unchecked, if it comes from its signer, who can then be blamed for a false one.
   *
   * @param header comes only with the acks of this replica's own workers
   */
  void add(int from, BatchAck given, @Nullable BatchHeader header, long now) {
    dropOld(now);
    Ack ack = given.ack();
    if (ack.replica() != from || now < distrustedUntil[from] || held[from] >= MAX_PER_SIGNER) {
      return;
    }
    Gathered batch = batches.computeIfAbsent(given.batch(), _ -> new Gathered(members, now));
    batch.header = header == null ? batch.header : header;
    if (batch.bySigner[from] == null) {
      held[from]++;
      batch.signers++;
    } else if (!ack.verified()) {
      return;
    }
    batch.bySigner[from] = ack;
    if (batch.signers >= members.quorum()
        && !whole.contains(batch)
        && certificate(batch, now) != null) {
      whole.add(batch);
    }
  }

  boolean hasCertificates() {
    return !whole.isEmpty();
  }

  /** Returns the wanted certificates that have become whole since the last call, checked. */
  List<Certificate> take(Predicate<Certificate> wanted, long now) {
    List<Certificate> taken = certificates(wanted, now);
    while (!taken.isEmpty() && !checker.test(taken)) {
      taken = distrustAForger(taken, now) ? certificates(wanted, now) : List.of();
    }
    whole.clear();
    return taken;
  }

  private List<Certificate> certificates(Predicate<Certificate> wanted, long now) {
    return whole.stream()
        .map(batch -> certificate(batch, now))
        .filter(Objects::nonNull)
        .filter(wanted)
        .toList();
  }

  private @Nullable Certificate certificate(Gathered batch, long now) {
    List<Ack> verifiedFirst = new ArrayList<>();
    for (Ack ack : batch.bySigner) {
      if (ack != null && now >= distrustedUntil[ack.replica()]) {
        verifiedFirst.add(ack.verified() ? 0 : verifiedFirst.size(), ack);
      }
    }
    if (batch.header == null || verifiedFirst.size() < members.quorum()) {
      return null;
    }
    Certificate made = new Certificate(batch.header, verifiedFirst.subList(0, members.quorum()));
    return made.hasEnoughAcks(members) ? made : null;
  }

  /** Tells whether it found one. */
  private boolean distrustAForger(List<Certificate> suspects, long now) {
    for (Certificate certificate : suspects) {
      boolean[] valid = ackChecker.apply(certificate.digest(), certificate.acks());
      for (int i = 0; i < valid.length; i++) {
        if (!valid[i]) {
          distrustedUntil[certificate.acks().get(i).replica()] = now + DISTRUST_MS;
          return true;
        }
      }
    }
    return false;
  }

  private void dropOld(long now) {
    while (!batches.isEmpty() && now - batches.firstEntry().getValue().since >= KEPT_MS) {
      Gathered old = batches.pollFirstEntry().getValue();
      whole.remove(old);
      for (Ack ack : old.bySigner) {
        if (ack != null) {
          held[ack.replica()]--;
        }
      }
    }
  }
}
