package org.quorate.replica.worker;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Keeps a worker from sending more ballots than its links carry. A ballot that has been sent cannot
 * be called back, and if it is slow its poster gives it to other replicas too. So the bytes that
 * await a certificate are held to about a second's worth. Other ballots wait here, and are soon
 * given back unsent. Times are in milliseconds. Not thread-safe.
 *
 * @param <B> a ballot
 */
final class SendWindow<B> {
  /** What it may send to all its peers together, before it knows anything of its links. */
  static final int FIRST_BYTES = 1 << 20;

  static final long SPAN_MS = 1000;

  /** Sealers post to the replicas in turn, so a rate is remembered until the next turn. */
  static final long MEMORY_MS = 5000;

  /** Links that carry this much to every peer in a span are wide, so a delay is for want of CPU. */
  private static final long WIDE_BYTES = 1 << 20;

  private record Waiting<B>(B ballot, long since) {}

  private record Carried(long bytes, long at) {}

  private final long leastBytes;
  private final ToIntFunction<B> size;
  private final Deque<Waiting<B>> waiting = new ArrayDeque<>();

  /** What has been certified in the last span, and its sum. */
  private final Deque<Carried> recent = new ArrayDeque<>();

  private long recentBytes;

  /** The most that one span has carried since a certificate was last slow, and when. */
  private Carried best = new Carried(0, 0);

  private boolean lastWasQuick;
  private long underWay;
  private long spanMs = SPAN_MS;

  SendWindow(int peers, ToIntFunction<B> size) {
    leastBytes = FIRST_BYTES / Math.max(1, peers);
    this.size = size;
  }

  /** Allows for a wait that more bytes do not lengthen. */
  void disksTake(long millis) {
    spanMs = SPAN_MS + millis;
  }

  void add(B ballot, long now) {
    waiting.add(new Waiting<>(ballot, now));
  }

  /** Those that may go now. The caller owes {@link #certified} or {@link #dropped} for each. */
  List<B> take(long now) {
    long room = leastBytes + bestBytes(now);
    List<B> taken = new ArrayList<>();
    while (underWay < room && !waiting.isEmpty()) {
      taken.add(waiting.remove().ballot());
      underWay += size.applyAsInt(taken.getLast());
    }
    return taken;
  }

  private long bestBytes(long now) {
    if (now - best.at() <= MEMORY_MS) {
      return best.bytes();
    }
    return !recent.isEmpty() && now - recent.getLast().at() <= MEMORY_MS ? recentBytes : 0;
  }

  void certified(long bytes, long tookMs, long now) {
    underWay -= bytes;
    lastWasQuick = tookMs <= spanMs / 4;
    // Batches that share a link end together, so each counts for its share of one span.
    recent.add(new Carried(bytes * spanMs / Math.max(spanMs, tookMs), now));
    recentBytes += recent.getLast().bytes();
    while (now - recent.getFirst().at() >= spanMs) {
      recentBytes -= recent.remove().bytes();
    }
    if (tookMs > spanMs || recentBytes >= bestBytes(now)) {
      best = new Carried(recentBytes, now);
    }
  }

  /** They need no certificate any more. */
  void dropped(long bytes) {
    underWay -= bytes;
  }

  /** Whether the links have shown that bytes which only save CPU would hold nobody up. */
  boolean hasRoomToSpare() {
    return (lastWasQuick || best.bytes() >= WIDE_BYTES) && waiting.isEmpty();
  }

  /** Whether one more would probably be verified only to be given back. */
  boolean isBackedUp(long now) {
    return hasWaited(spanMs / 2, now);
  }

  /** Removes those that had better be posted elsewhere. */
  List<B> overdue(long now) {
    List<B> overdue = new ArrayList<>();
    while (hasWaited(spanMs, now)) {
      overdue.add(waiting.remove().ballot());
    }
    return overdue;
  }

  private boolean hasWaited(long millis, long now) {
    return !waiting.isEmpty() && now - waiting.getFirst().since() > millis;
  }
}
