package org.quorate.replica.sequencer;

import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;
import org.quorate.consensus.Timing;

/**
 * Checks certificates before they enter the pool. It spreads those of this replica's workers at
 * once, and spreads again any that stay uncommitted, so that every leader comes to hold them.
 *
 * <p>Under load certificates come in bursts, since workers send their batches on one beat. A burst
 * enters the pool whole, when it has ended. So it costs one batched check and one round. It has
 * ended when it is as large as any of the last few, or else after a short silence.
 *
 * <p>Where rounds overlap, leaders have most certificates from their {@link AckTable} first. The
 * queue then waits for the next block, shares its check, and is spread with the vote.
 */
final class CertificateChecker {
  /** The most bytes from one sender in one batch of checks; the sender resends the rest. */
  private static final int MAX_UNCHECKED_BYTES = 1 << 20;

  /** The most bytes resent at a time. Leaders drain a backlog from their own pools. */
  private static final int RESEND_BYTES = 64 << 10;

  /** How long a forger's gossip is ignored, which bounds the checking that it can cause. */
  private static final long DISTRUST_MS = 10_000;

  /**
   * A burst has ended when nothing has come for this part of the pause before it. A longer beat has
   * larger batches, and so their certificates come further apart.
   */
  private static final int QUIET_PART = 5;

  private static final long LEAST_QUIET_MS = 3;
  private static final long MOST_QUIET_MS = 8;

  /** A certificate that comes this long after the last check is alone: no beat is as long. */
  private static final long LONE_MS = 100;

  /** Where rounds overlap, the next block is expected for this long after the last. */
  private static final long NEXT_BLOCK_MS = 50;

  private static final int BURSTS_REMEMBERED = 4;

  private final int self;
  private final int[] others;
  private final Membership members;
  private final Timing timing;
  private final Predicate<List<Certificate>> checker;
  private final InstantSource clock;
  private final Ledger ledger;
  private final Pool pool;
  private final Map<Certificate, Integer> unchecked = new LinkedHashMap<>();
  private final List<Certificate> own = new ArrayList<>();
  private final Set<Certificate> ownChecked = new LinkedHashSet<>();
  private final List<Certificate> unspread = new ArrayList<>();

  /** Those in the pool that hold an order, and so will lapse. */
  private final Set<Certificate> orders = new LinkedHashSet<>();

  private final int[] uncheckedBytes;
  private final long[] distrustedUntil;

  /** How many certificates each of the latest bursts had, the newest last. */
  private final Deque<Integer> bursts = new ArrayDeque<>(Collections.nCopies(BURSTS_REMEMBERED, 0));

  /**
   * The last proposal that was found valid. It is checked when it comes, and again for the vote.
   */
  private List<Certificate> lastProposed = List.of();

  private int inBurst;
  private boolean burstIsWhole;
  private long checkedAt = -Timing.NEVER;
  private long blockExpectedUntil = -Timing.NEVER;
  private long firstArrival = Timing.NEVER;
  private long lastArrival;
  private long resendAt = -Timing.NEVER;

  CertificateChecker(SequencerCore.Setup setup, Ledger ledger, Pool pool) {
    self = setup.consensus().self();
    members = setup.consensus().members();
    others = members.others(self);
    timing = setup.consensus().timing();
    checker = setup.checker();
    clock = setup.clock();
    this.ledger = ledger;
    this.pool = pool;
    uncheckedBytes = new int[members.size() + 1];
    distrustedUntil = new long[members.size() + 1];
    Arrays.fill(distrustedUntil, -Timing.NEVER);
  }

  /** Queues a certificate from a peer or, if {@code from} is this replica, from a worker. */
  void receive(int from, Certificate certificate, long now) {
    if (now >= distrustedUntil[from]
        && uncheckedBytes[from] < MAX_UNCHECKED_BYTES
        && members.contains(certificate.header().origin())
        && ledger.wants(certificate.header())
        && certificate.isLive(clock)
        && pool.wants(certificate)
        && (from == self
            ? own.add(certificate)
            : unchecked.putIfAbsent(certificate, from) == null)) {
      uncheckedBytes[from] += certificate.encodedBytes();
      arrived(now);
    }
  }

  private void arrived(long now) {
    if (now - lastArrival > MOST_QUIET_MS) {
      bursts.removeFirst();
      bursts.addLast(inBurst);
      inBurst = 0;
    }
    burstIsWhole |= ++inBurst == Collections.max(bursts);
    firstArrival = Math.min(firstArrival, now);
    lastArrival = now;
  }

  /** Checks the certificates of this replica's workers, and the others if their burst has ended. */
  void checkIfDue(long now) {
    dropLapsed();
    if (now >= blockExpectedUntil && !own.isEmpty()) {
      takeOwn(checker.test(own));
    }
    if (now >= checkAt()) {
      check(List.of(), now);
    }
  }

  private void takeOwn(boolean allValid) {
    own.removeIf(certificate -> !allValid && !checker.test(List.of(certificate)));
    unspread.addAll(own);
    ownChecked.addAll(own);
    own.clear();
  }

  /** Leaves what comes in the next moments for the check of the next block. */
  void expectBlock(long now) {
    blockExpectedUntil = now + NEXT_BLOCK_MS;
  }

  /** Checks what is queued, though its burst may not have ended. */
  void checkNow(long now) {
    if (firstArrival != Timing.NEVER) {
      check(List.of(), now);
    }
  }

  private void dropLapsed() {
    orders.removeIf(order -> !pool.holds(order));
    for (Certificate order : orders) {
      if (!order.isLive(clock)) {
        pool.retain(header -> !header.equals(order.header()));
      }
    }
  }

  private long checkAt() {
    return Math.max(burstEndsAt(), blockExpectedUntil);
  }

  private long burstEndsAt() {
    if (firstArrival == Timing.NEVER || burstIsWhole || firstArrival - checkedAt >= LONE_MS) {
      return firstArrival;
    }
    long quiet = Math.clamp((firstArrival - checkedAt) / QUIET_PART, LEAST_QUIET_MS, MOST_QUIET_MS);
    return Math.min(lastArrival + quiet, firstArrival + Math.max(timing.paceMs(), 2 * quiet));
  }

  /** Tells whether all of a leader's certificates are valid. Checks those not seen before. */
  boolean checkProposed(List<Certificate> proposed, long now) {
    if (!proposed.stream()
        .allMatch(one -> members.contains(one.header().origin()) && one.isLive(clock))) {
      return false;
    }
    if (!proposed.isEmpty() && proposed.equals(lastProposed)) {
      return true;
    }
    List<Certificate> unknown =
        proposed.stream().filter(one -> !pool.holds(one) && !ownChecked.contains(one)).toList();
    if (!check(unknown, now)) {
      return false;
    }
    proposed.forEach(certificate -> keep(certificate, now));
    lastProposed = proposed;
    return true;
  }

  /** Checks the queue and the extra certificates in one batch, and tells if the extra are valid. */
  private boolean check(List<Certificate> extra, long now) {
    extra.forEach(unchecked::remove);
    Arrays.fill(uncheckedBytes, 0);
    checkedAt = now;
    burstIsWhole = false;
    firstArrival = Timing.NEVER;
    // If the extra ones are valid, another certificate of the same batch is of no use.
    Set<Digest> covered = extra.stream().map(Certificate::digest).collect(Collectors.toSet());
    List<Certificate> all = new ArrayList<>(unchecked.keySet());
    all.removeIf(one -> covered.contains(one.digest()));
    all.addAll(own);
    all.addAll(extra);

    boolean allValid = all.isEmpty() || checker.test(all);
    if (allValid) {
      unchecked.keySet().removeIf(one -> covered.contains(one.digest()));
    } else {
      dropForgers(now);
    }
    takeOwn(allValid);
    ownChecked.forEach(certificate -> keep(certificate, now));
    ownChecked.clear();
    unchecked.keySet().forEach(certificate -> keep(certificate, now));
    unchecked.clear();
    return allValid || checker.test(extra);
  }

  /**
   * An honest peer passes on only what it has checked, so one forgery condemns all that it sent.
   */
  private void dropForgers(long now) {
    for (int peer : others) {
      List<Certificate> sent =
          unchecked.entrySet().stream()
              .filter(entry -> entry.getValue() == peer)
              .map(Map.Entry::getKey)
              .toList();
      if (!sent.isEmpty() && !checker.test(sent)) {
        sent.forEach(unchecked::remove);
        distrustedUntil[peer] = now + DISTRUST_MS;
      }
    }
  }

  /** Forgets every verdict, for a replica that has just learned of a restore. */
  void forget() {
    pool.retain(_ -> false);
    lastProposed = List.of();
    ownChecked.clear();
    unspread.clear();
    Arrays.fill(distrustedUntil, -Timing.NEVER);
  }

  private void keep(Certificate certificate, long now) {
    if (ledger.wants(certificate.header())) {
      pool.add(certificate, now);
      if (certificate.order().length > 0) {
        orders.add(certificate);
      }
    }
  }

  /** Sends what is stale, and returns when to run again at the latest. */
  long spreadAgain(long now, EnvelopeBuilder repeats) {
    long gap = 2 * timing.beatMs();
    if (now >= resendAt && !pool.isEmpty()) {
      resendAt = now + gap;
      for (Certificate certificate : pool.stale(now - gap, RESEND_BYTES)) {
        Arrays.stream(others).forEach(peer -> repeats.add(peer, certificate));
        pool.add(certificate, now);
      }
    }
    return pool.isEmpty() ? Timing.NEVER : resendAt;
  }

  /** The same for what is new. */
  long spread(long now, EnvelopeBuilder mail) {
    if (now >= blockExpectedUntil || Arrays.stream(others).allMatch(mail::hasMailFor)) {
      for (int peer : others) {
        unspread.forEach(certificate -> mail.add(peer, certificate));
      }
      unspread.clear();
    }
    return unspread.isEmpty() ? checkAt() : blockExpectedUntil;
  }
}
