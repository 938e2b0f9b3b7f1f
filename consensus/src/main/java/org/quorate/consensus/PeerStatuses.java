package org.quorate.consensus;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** When each other replica was last heard, and what it last said of itself. */
final class PeerStatuses {
  private final Timing timing;
  private final long[] heardAt;
  private final long[] longestSilence;
  private final long[] votedThrough;
  private final boolean[] idle;
  private final long[] distrustedUntil;
  private final @Nullable Status[] statuses;

  PeerStatuses(Membership members, Timing timing) {
    this.timing = timing;
    int slots = members.size() + 1;
    heardAt = new long[slots];
    longestSilence = new long[slots];
    votedThrough = new long[slots];
    idle = new boolean[slots];
    distrustedUntil = new long[slots];
    statuses = new Status[slots];
    Arrays.fill(heardAt, -Timing.NEVER);
    Arrays.fill(distrustedUntil, -Timing.NEVER);
  }

  void heard(int peer, Message message, long now) {
    if (heardAt[peer] != -Timing.NEVER) {
      longestSilence[peer] = Math.max(longestSilence[peer], now - silentAt(peer, 0));
    }
    heardAt[peer] = now;
    if (message instanceof Status status) {
      statuses[peer] = status;
      idle[peer] = status.idle();
      votedThrough[peer] = Math.max(votedThrough[peer], status.round() - 1);
    } else if (message instanceof Vote vote) {
      idle[peer] = false;
      votedThrough[peer] = Math.max(votedThrough[peer], vote.subject().round());
    }
  }

  /** The latest round in which the peer has voted, or that it says it has left. */
  long votedThrough(int peer) {
    return votedThrough[peer];
  }

  /** Returns the time at which the peer counts as silent, unless it is heard before. */
  long silentAt(int peer, long patienceMs) {
    return heardAt[peer] + patienceMs + (idle[peer] ? timing.idleBeatMs() : 0);
  }

  /** The longest silence that the peer has come back from, since {@link #forgetSilences}. */
  long longestSilence(int peer) {
    return longestSilence[peer];
  }

  void forgetSilences() {
    Arrays.fill(longestSilence, 0);
  }

  int syncMs(int peer) {
    Status status = statuses[peer];
    return status == null ? 0 : Math.min(status.syncMs(), Status.MAX_SYNC_MS);
  }

  long call(int peer) {
    Status status = statuses[peer];
    return status == null ? 0 : status.call();
  }

  long committed(int peer) {
    Status status = statuses[peer];
    return status == null ? 0 : status.committed();
  }

  long slowLeaders(int peer) {
    Status status = statuses[peer];
    return status == null ? 0 : status.slowLeaders();
  }

  boolean abstains(int peer, long round) {
    Status status = statuses[peer];
    return status != null && status.abstainsThrough() >= round;
  }

  /** Ignores the peer's certificates for a while, which bounds the cost of checking forgeries. */
  void distrust(int peer, long now) {
    distrustedUntil[peer] = now + timing.idleBeatMs();
  }

  boolean isDistrusted(int peer, long now) {
    return now < distrustedUntil[peer];
  }
}
