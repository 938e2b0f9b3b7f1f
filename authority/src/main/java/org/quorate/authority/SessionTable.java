package org.quorate.authority;

import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.SealerSession;

/**
 * Each member's one live session, and the nonce that opened it. Thread-safe and bounded: when it is
 * full the oldest session ends, and forgetting a member never lets her old open be replayed.
 */
final class SessionTable {
  /** Time for a member to read every question between open and commit. */
  static final Duration LIFETIME = Duration.ofMinutes(30);

  /** Heap allowed for per member remembered, several times what a session takes. */
  private static final long HEAP_BYTES_PER_MEMBER = 8 * 1024;

  private static final int MAX_CAPACITY = 1_000_000;

  private record Live(long tick, SealerSession session) {}

  // Both maps are in order of insertion, oldest first.
  private final LinkedHashMap<Integer, Live> live = new LinkedHashMap<>();
  private final LinkedHashMap<Integer, Long> finishedTicks = new LinkedHashMap<>();

  /** The newest tick of any member forgotten. It stands in for the last tick of all of them. */
  private long forgottenTick;

  private final int capacity;
  private final LongSupplier uptime;

  SessionTable(int capacity, LongSupplier uptime) {
    this.capacity = capacity;
    this.uptime = uptime;
  }

  static int capacityForHeap() {
    return (int) Math.min(MAX_CAPACITY, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_MEMBER);
  }

  /** Whether a nonce is newer than every one that this member has used. */
  synchronized boolean isFresh(int member, long tick) {
    Live current = live.get(member);
    long last = current != null ? current.tick() : finishedTicks.getOrDefault(member, 0L);
    return tick > Math.max(last, forgottenTick);
  }

  /** Makes this the member's session and ends her last, unless the nonce is no longer fresh. */
  synchronized boolean install(long tick, SealerSession session) {
    int member = session.member();
    if (!isFresh(member, tick)) {
      session.end();
      return false;
    }
    finishedTicks.remove(member);
    Live replaced = live.remove(member);
    if (replaced != null) {
      replaced.session().end();
    }
    live.put(member, new Live(tick, session));
    if (live.size() + finishedTicks.size() > capacity) {
      // Forgetting a finished member costs others a fresh nonce at worst, so she goes first.
      if (finishedTicks.isEmpty()) {
        forgetOldestSession();
      } else {
        forgetOldestTick();
      }
    }
    return true;
  }

  /** The member's live session, if it has this id. */
  synchronized @Nullable SealerSession find(int member, byte[] id) {
    Live current = live.get(member);
    return current != null
            && !olderThan(current.tick(), LIFETIME)
            && Arrays.equals(current.session().id(), id)
        ? current.session()
        : null;
  }

  /** Frees a session if it has ended, keeping only its nonce's tick. */
  synchronized void releaseIfEnded(SealerSession session) {
    Live current = live.get(session.member());
    if (current != null && current.session().equals(session) && session.ended()) {
      live.remove(session.member());
      finishedTicks.put(session.member(), current.tick());
    }
  }

  /** Erases expired sessions and forgets expired nonces. */
  synchronized void expire() {
    while (!live.isEmpty() && olderThan(live.firstEntry().getValue().tick(), LIFETIME)) {
      forgetOldestSession();
    }
    while (!finishedTicks.isEmpty()
        && olderThan(finishedTicks.firstEntry().getValue(), Nonces.LIFETIME)) {
      forgetOldestTick();
    }
  }

  synchronized void endAll() {
    while (!live.isEmpty()) {
      forgetOldestSession();
    }
  }

  synchronized int liveSessions() {
    return live.size();
  }

  synchronized int membersRemembered() {
    return live.size() + finishedTicks.size();
  }

  private boolean olderThan(long tick, Duration age) {
    return uptime.getAsLong() - tick >= age.toNanos();
  }

  private void forgetOldestSession() {
    Map.Entry<Integer, Live> oldest = live.pollFirstEntry();
    oldest.getValue().session().end();
    forgottenTick = Math.max(forgottenTick, oldest.getValue().tick());
  }

  private void forgetOldestTick() {
    forgottenTick = Math.max(forgottenTick, finishedTicks.pollFirstEntry().getValue());
  }
}
