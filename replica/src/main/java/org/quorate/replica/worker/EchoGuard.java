package org.quorate.replica.worker;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.base.TokenBucket;
import org.quorate.net.Pin;
import org.quorate.replica.sequencer.Feed;
import org.quorate.replica.sequencer.Item;

/**
 * Keeps a ballot that is posted to every replica from being spread by every replica.
 *
 * <p>If most of a connection's ballots reach the log through other replicas, its next ones wait.
 * Replica {@code member mod n + 1} goes first, and the others follow one step apart, so the first
 * copy is logged before the second would leave. Nothing is refused. Connections too new to judge
 * share one record, so opening new ones does not help.
 *
 * <p>When a site fails, honest authorities post again all that was on its way there. So each has a
 * quota of posts that are never held.
 */
final class EchoGuard {
  /** A step is longer than a ballot usually takes to reach the log. */
  private static final long LEAST_STEP_MS = 200;

  private static final int CERTIFICATES_PER_STEP = 6;
  private static final long MOST_HOLD_MS = 4000;

  /** Members whose ballots this replica has lately brought into the log. */
  private static final int REMEMBERED = 1 << 16;

  /** An authority's quota: about a second of one site's ballots at the peak, regained in 30 s. */
  private static final int UNHELD = 1024;

  private static final Duration ONE_MORE_UNHELD = Duration.ofMillis(30);

  private final Map<Pin, TokenBucket> quotas = new HashMap<>();
  private final int self;
  private final int replicas;
  private final int faults;
  private final Echoes strangers = Echoes.ofStrangers();
  private final AtomicIntegerArray brought = new AtomicIntegerArray(REMEMBERED);

  EchoGuard(int self, int replicas, int faults, List<Pin> authorities, LongSupplier nanos) {
    authorities.forEach(
        key -> quotas.put(key, new TokenBucket(UNHELD, ONE_MORE_UNHELD.toNanos(), nanos)));
    this.self = self;
    this.replicas = replicas;
    this.faults = faults;
  }

  void committed(Feed.Batch batch) {
    if (batch.origin() == self) {
      for (Feed.Entry entry : batch.entries()) {
        brought.set(entry.key() % REMEMBERED, entry.key() + 1);
      }
    }
  }

  /** How long to hold a ballot from this source before verifying it. */
  Duration hold(Item ballot, Echoes source, @Nullable Pin caller, double certifyMs) {
    if (!source.isSuspect() && (source.isKnown() || !strangers.isSuspect())) {
      return Duration.ZERO;
    }
    // One of the first f + 1 is honest, so the rest need no places of their own.
    int place = Math.min(faults + 1, Math.floorMod(self - 1 - ballot.key(), replicas));
    TokenBucket quota = quotas.get(caller);
    if (place == 0 || (quota != null && quota.trySpend(1))) {
      return Duration.ZERO;
    }
    long step = Math.max(LEAST_STEP_MS, (long) (CERTIFICATES_PER_STEP * certifyMs));
    return Duration.ofMillis(Math.min(MOST_HOLD_MS, place * step));
  }

  /** Notes that the log has decided a ballot which was undecided when this source posted it. */
  void decided(Item ballot, Echoes source) {
    boolean echo = brought.get(ballot.key() % REMEMBERED) != ballot.key() + 1;
    if (source.isNew()) {
      strangers.count(echo);
    }
    source.count(echo);
  }
}
