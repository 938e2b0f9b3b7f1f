package org.quorate.lab.drill.load;

import java.util.random.RandomGenerator;

/**
 * The places that one generator's voters draw. A place picks her own server of each authority.
 *
 * <p>If every generator used every server, a thousand machines would have 130,000 routes between
 * them, each too rarely used to stay open in a virtual network. So a generator takes a stretch of
 * the places. Together the stretches cover all places evenly, so the servers see no difference.
 */
record Places(int share, int shares, int servers) {
  /** A generator uses about so many servers of each authority, or all if there are no more. */
  private static final int SERVERS_EACH = 8;

  /** From 0 up to 1. */
  double draw(RandomGenerator random) {
    int width = Math.min(shares, Math.ceilDiv(shares * SERVERS_EACH, servers));
    double place = ((share - 1 + random.nextInt(width)) % shares + random.nextDouble()) / shares;
    return Math.min(place, Math.nextDown(1.0));
  }
}
