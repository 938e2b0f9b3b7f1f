package org.quorate.boardclient.health;

import org.quorate.base.Waves;
import org.quorate.protocol.line.CastingLimits;

/** How long a member's calls to other servers can take. */
public final class SearchTime {
  public static final int MOST_CALLS = 8;

  private SearchTime() {}

  /**
   * The milliseconds in which she passes so many silent servers, once she has tried their
   * authorities.
   */
  public static long past(int silentServers) {
    long turns = Waves.of(silentServers) + (long) Math.ceilDiv(silentServers, MOST_CALLS);
    return turns * CastingLimits.MOST_PATIENCE;
  }
}
