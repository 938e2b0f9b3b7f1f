package org.quorate.client.casting;

import java.time.Duration;

/**
 * How long a voter waits for authorities, in nanoseconds. docs/spec/casting.md lists these for all
 * clients, and journal/relay.md gives the reasoning. {@code hello} is how long her first exchange
 * with this sealer took.
 */
final class SessionTiming {
  private static final long MS = 1_000_000;

  /** When a reply is overdue, while she reads and once she has pressed Cast. */
  record Overdue(long reading, long casting) {
    Overdue times(int patience) {
      return new Overdue(reading * patience, casting * patience);
    }

    Overdue atLeast(long least) {
      return new Overdue(Math.max(reading, least), Math.max(casting, least));
    }
  }

  /** The least silence after which a waiting voter asks another server too. */
  static final long NEXT_SERVER = 100 * MS;

  /** The least that she waits for the last masks once she has enough; above the healthy p99. */
  static final long LAST_MASKS = 400 * MS;

  /** How long a request to an authority may take. */
  static final long REQUEST = 8_000 * MS;

  /** What she saw of a missing authority stands for this long. Then she tries it again. */
  static final long SILENCE_STANDS = 1_000 * MS;

  /** The longest that she takes her link's round trip to be. */
  static final long LONGEST_ROUND_TRIP = 1_000 * MS;

  /** The longest wait for the last masks, unless the others were slower than half of it. */
  static final long LONGEST_WAIT = 8_000 * MS;

  /** How long one sealer may queue a member who is waiting, or short of time, before she hedges. */
  static final long URGENT_QUEUE = 3_000 * MS;

  /** This near the close she is short of time. */
  static final Duration LAST_MINUTES = Duration.ofMinutes(2);

  private SessionTiming() {}

  /** For the first request on a new connection. {@code hedged} if another is overdue already. */
  static Overdue forHello(long roundTrip, boolean hedged) {
    return new Overdue(Math.max(500 * MS, 4 * roundTrip), Math.max(200 * MS, 4 * roundTrip))
        .times(hedged ? 2 : 1);
  }

  /** For a request that the sealer may hold for half a second, while it waits for others. */
  static Overdue forRelayed(long hello) {
    return new Overdue(2_000 * MS + 4 * hello, Math.max(1_000 * MS, 4 * hello));
  }

  /** For a request that the sealer answers by itself. */
  static Overdue forSealer(long hello) {
    return new Overdue(Math.max(500 * MS, 4 * hello), Math.max(300 * MS, 4 * hello));
  }

  /** The silence after which she asks another server of the same authority too. */
  static long forServer(long hello) {
    return Math.max(NEXT_SERVER, 2 * hello);
  }

  /** How long she waits for the last masks, once enough to cast with have come in {@code pace}. */
  static long forLastMasks(long pace, int patience) {
    return Math.min(Math.max(LAST_MASKS * patience, 4 * pace), Math.max(LONGEST_WAIT, 2 * pace));
  }

  /** The silence after which she posts to the replicas herself; longer than a change of leader. */
  static long forRelayedPost(long hello) {
    return Math.max(2_000 * MS, 4 * hello);
  }
}
