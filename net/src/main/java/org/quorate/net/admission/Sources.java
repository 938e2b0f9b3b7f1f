package org.quorate.net.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.quorate.net.admission.WaitingLine.Waiter;

/**
 * Those who wait in a line, by the network that they come from. Each seat or hang-up costs a source
 * one credit, and each member whom it brings earns it many. So an employer's one address stays in
 * credit however many members it has, and a flood's addresses run out.
 */
final class Sources<T> {
  /**
   * What a source has when it is first seen. A flood's addresses each get this much for nothing.
   */
  static final int FIRST_CREDIT = 4;

  /**
   * Far more than the tries of a member who is kept waiting. With less, her own tries would put her
   * source out of the reported wait, and bring more of them.
   */
  private static final int MEMBERS_CREDIT = 32;

  private static final int MOST_CREDIT = 1_024;

  /** A source at which nobody has waited for so long is new again. */
  private static final int FORGOTTEN_AFTER = 60_000;

  private static final int MOST_REMEMBERED = 16_384;

  private static final class Source<T> {
    final long network;
    final SequencedSet<Waiter<T>> waiting = new LinkedHashSet<>(2);
    int credit = FIRST_CREDIT;
    boolean hasBroughtMember;
    long changedAt;

    Source(long network) {
      this.network = network;
    }

    /** Until it has brought a member, its credit must cover all who wait. */
    boolean isInCredit() {
      return credit > 0 && (hasBroughtMember || waiting.size() <= credit);
    }
  }

  private final Map<Long, Source<T>> active = new HashMap<>();

  /** Those at which nobody waits, the longest idle first. */
  private final LinkedHashMap<Long, Source<T>> idle = new LinkedHashMap<>();

  /** The active ones that are in credit, by their first waiter. */
  private final TreeSet<Source<T>> trusted =
      new TreeSet<>(Comparator.comparingLong(source -> source.waiting.getFirst().number));

  /** The other active ones, in the order of their turns. */
  private final SequencedSet<Source<T>> untrusted = new LinkedHashSet<>();

  private final TreeSet<Source<T>> untrustedBySize =
      new TreeSet<>(
          Comparator.<Source<T>>comparingInt(source -> source.waiting.size())
              .thenComparingLong(source -> source.network));

  private int trustedWaiting;

  void add(Waiter<T> waiter, long now) {
    Source<T> source = takeOut(waiter.source, now);
    source.waiting.add(waiter);
    putBack(source, now);
  }

  void remove(Waiter<T> waiter, long now) {
    Source<T> source = takeOut(waiter.source, now);
    source.waiting.remove(waiter);
    putBack(source, now);
  }

  /** A source with no credit goes behind the others that have none. */
  void charge(long network, long now) {
    Source<T> source = takeOut(network, now);
    source.credit = Math.max(0, source.credit - 1);
    untrusted.remove(source);
    putBack(source, now);
  }

  void creditMember(long network, long now) {
    Source<T> source = takeOut(network, now);
    source.credit = Math.min(MOST_CREDIT, source.credit + MEMBERS_CREDIT);
    source.hasBroughtMember = true;
    putBack(source, now);
  }

  /** Whether it is in credit, as a new one is. */
  boolean isTrusted(long network) {
    Source<T> source = active.containsKey(network) ? active.get(network) : idle.get(network);
    return source == null || source.isInCredit();
  }

  int trustedWaiting() {
    return trustedWaiting;
  }

  @Nullable Waiter<T> oldestTrusted() {
    return trusted.isEmpty() ? null : trusted.first().waiting.getFirst();
  }

  @Nullable Waiter<T> nextUntrusted() {
    return untrusted.isEmpty() ? null : untrusted.getFirst().waiting.getFirst();
  }

  /** The newest of the source that has no credit and the most places. */
  @Nullable Waiter<T> mostSpare() {
    return untrustedBySize.isEmpty() ? null : untrustedBySize.last().waiting.getLast();
  }

  int remembered() {
    return active.size() + idle.size();
  }

  /** The sorted sets must not hold a source while it changes. */
  private Source<T> takeOut(long network, long now) {
    while (!idle.isEmpty()
        && (idle.size() > MOST_REMEMBERED
            || now - idle.firstEntry().getValue().changedAt > FORGOTTEN_AFTER)) {
      idle.pollFirstEntry();
    }
    Source<T> source = active.remove(network);
    if (source == null) {
      Source<T> known = idle.remove(network);
      return known == null ? new Source<>(network) : known;
    }
    if (source.isInCredit()) {
      trusted.remove(source);
      trustedWaiting -= source.waiting.size();
    } else {
      untrustedBySize.remove(source);
    }
    return source;
  }

  private void putBack(Source<T> source, long now) {
    source.changedAt = now;
    if (source.waiting.isEmpty()) {
      idle.put(source.network, source);
      untrusted.remove(source);
      return;
    }
    active.put(source.network, source);
    if (source.isInCredit()) {
      untrusted.remove(source);
      trusted.add(source);
      trustedWaiting += source.waiting.size();
    } else {
      untrusted.add(source);
      untrustedBySize.add(source);
    }
  }
}
