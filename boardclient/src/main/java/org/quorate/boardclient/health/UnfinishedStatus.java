package org.quorate.boardclient.health;

import static org.quorate.protocol.line.CastingLimits.LONGEST_CONNECTION_GAP;

/**
 * What an authority's server says at {@code /unfinished} of the members who are on their way to a
 * receipt. Nothing signs it.
 *
 * @param members how many it knows of
 * @param longestWaitMs how long the first of them has waited. While the server may be missing
 *     members, since it is full or has just started, this is at least as long as that has lasted
 */
public record UnfinishedStatus(int members, long longestWaitMs) {
  public static final String PATH = "/unfinished";
  public static final UnfinishedStatus NONE = new UnfinishedStatus(0, 0);

  /** With no lights, a member who searches asks so many of an organisation's processes at once. */
  public static final int PROCESSES_AT_ONCE = 16;

  public UnfinishedStatus {
    Claimed.counts(members, longestWaitMs);
  }

  public UnfinishedStatus and(UnfinishedStatus others) {
    return new UnfinishedStatus(
        members + others.members, Math.max(longestWaitMs, others.longestWaitMs));
  }

  /** What it comes to so many milliseconds later, if nobody has finished. */
  public UnfinishedStatus after(long millis) {
    return longestWaitMs == 0
        ? this
        : new UnfinishedStatus(members, Math.min(longestWaitMs, Integer.MAX_VALUE) + millis);
  }

  /**
   * The milliseconds for which no server may know of a member who keeps trying.
   *
   * @param silent how many tries she may make in vain first, at a gap each. Their sites' replicas
   *     may cost her one more
   */
  public static long longestSearch(long silent) {
    return (silent == 0 ? 1 : silent + 2) * LONGEST_CONNECTION_GAP;
  }
}
