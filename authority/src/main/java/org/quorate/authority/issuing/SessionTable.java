package org.quorate.authority.issuing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.SealerSession;

/**
 * The live sessions, which any connection may continue. A member may have a few, and one too many
 * ends her earliest by her own stamps. So an open that is replayed or held back ends none that she
 * began after it. Thread-safe and bounded: when the table is full, its oldest session ends.
 */
public final class SessionTable {
  /** Time for a member to look over her answers between open and Cast. */
  static final Duration LIFETIME = Duration.ofMinutes(30);

  static final int PER_MEMBER = 4;

  /** Heap allowed for a session, without its lanes: over twice what one takes. */
  private static final long HEAP_BYTES_PER_SESSION = 4 * 1024;

  /** Twice the scalar that a session with an escrow slot keeps for each lane after its commit. */
  private static final long HEAP_BYTES_PER_LANE = 120;

  private static final int MAX_CAPACITY = 2_000_000;

  private static final class Live {
    final long stamp;

    final long opened;
    final SealerSession session;

    Live(long stamp, long opened, SealerSession session) {
      this.stamp = stamp;

      this.opened = opened;
      this.session = session;
    }
  }

  private final LinkedHashSet<Live> byAge = new LinkedHashSet<>();
  private final Map<Integer, List<Live>> byMember = new HashMap<>();
  private final int capacity;
  private final LongSupplier uptime;

  SessionTable(int capacity, LongSupplier uptime) {
    this.capacity = capacity;
    this.uptime = uptime;
  }

  /** How many of the election's largest sessions a heap of so many bytes may hold. */
  public static int capacity(Parameters parameters, long heap) {
    int lanes = parameters.shapes().stream().mapToInt(BallotShape::lanes).max().orElseThrow();
    return (int)
        Math.min(MAX_CAPACITY, heap / (HEAP_BYTES_PER_SESSION + lanes * HEAP_BYTES_PER_LANE));
  }

  /** False for a copy of a live session's open, and for one that would displace a later one. */
  synchronized boolean isFresh(int member, long stamp) {
    List<Live> hers = of(member);
    boolean room = hers.size() < PER_MEMBER;
    for (Live live : hers) {
      if (live.stamp == stamp) {
        return false;
      }
      room |= live.stamp < stamp;
    }
    return room;
  }

  /** Adds a session, or ends it if its open is no longer fresh. */
  synchronized boolean install(long stamp, SealerSession session) {
    int member = session.member();
    if (!isFresh(member, stamp)) {
      session.end();
      return false;
    }
    if (of(member).size() == PER_MEMBER) {
      end(Collections.min(of(member), Comparator.comparingLong(live -> live.stamp)));
    } else if (byAge.size() == capacity) {
      end(byAge.getFirst());
    }
    Live live = new Live(stamp, uptime.getAsLong(), session);
    byAge.add(live);
    byMember.computeIfAbsent(member, _ -> new ArrayList<>(1)).add(live);
    return true;
  }

  /** The member's live session with this id. */
  synchronized @Nullable SealerSession find(int member, byte[] id) {
    for (Live live : of(member)) {
      if (!isExpired(live) && Arrays.equals(live.session.id(), id)) {
        return live.session;
      }
    }
    return null;
  }

  synchronized void releaseIfEnded(SealerSession session) {
    for (Live live : of(session.member())) {
      if (live.session.equals(session) && session.ended()) {
        end(live);
        return;
      }
    }
  }

  synchronized void expire() {
    while (!byAge.isEmpty() && isExpired(byAge.getFirst())) {
      end(byAge.getFirst());
    }
  }

  synchronized void endAll() {
    while (!byAge.isEmpty()) {
      end(byAge.getFirst());
    }
  }

  synchronized int liveSessions() {
    return byAge.size();
  }

  private List<Live> of(int member) {
    return byMember.getOrDefault(member, List.of());
  }

  private boolean isExpired(Live live) {
    return uptime.getAsLong() - live.opened >= LIFETIME.toNanos();
  }

  private void end(Live live) {
    live.session.end();
    byAge.remove(live);
    List<Live> hers = of(live.session.member());
    hers.remove(live);
    if (hers.isEmpty()) {
      byMember.remove(live.session.member());
    }
  }
}
