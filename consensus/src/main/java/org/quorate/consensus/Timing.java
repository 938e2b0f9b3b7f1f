package org.quorate.consensus;

import org.quorate.base.Require;

/**
 * The waits of the protocol, in milliseconds. None but the grace bears on safety.
 *
 * @param paceMs the least time between two proposals, since each round costs every replica syncs
 * @param timeoutMs the least time that a leader is given; it grows when rounds are slow
 * @param beatMs the gap between status messages and resends while there is work
 * @param idleBeatMs the same gap when there is none
 * @param graceMs how long a starting replica waits for a quorum of others before it settles for a
 *     quorum that counts its own disk
 */
public record Timing(long paceMs, long timeoutMs, long beatMs, long idleBeatMs, long graceMs) {
  public static final Timing DEFAULT = new Timing(10, 400, 100, 1000, 500);

  /** A time that never comes, and to which a wait can be added without overflow. */
  public static final long NEVER = Long.MAX_VALUE / 4;

  /** A block of about eighty ballots is followed by the longest pace. */
  private static final int BYTES_PER_MS_OF_PACE = 128;

  public Timing {
    Require.that(paceMs >= 0 && graceMs >= 0 && beatMs > 0, "a wait is negative");
    Require.that(idleBeatMs >= beatMs, "the idle beat must be no faster than the beat");
    Require.that(
        timeoutMs >= 2 * Math.max(longestPace(paceMs), beatMs),
        "the time-out must be at least twice the longest pace and twice the beat");
  }

  /**
   * The least gap between a block and the next. A busy board always has more to order, and would
   * otherwise run as many rounds as its sequencers can.
   */
  long paceAfter(Block block) {
    return Math.clamp(block.payload().length / BYTES_PER_MS_OF_PACE, paceMs, longestPace(paceMs));
  }

  long longestPaceMs() {
    return longestPace(paceMs);
  }

  /** It stays below the workers' beat, or each burst would wait for the round before it. */
  private static long longestPace(long paceMs) {
    return paceMs * 5 / 2;
  }
}
