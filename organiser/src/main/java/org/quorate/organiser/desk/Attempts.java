package org.quorate.organiser.desk;

import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** Counts tries by network address, in spans of ten minutes. An IPv6 /64 is one address. */
final class Attempts {
  private static final Duration SPAN = Duration.ofMinutes(10);

  /** Past this many in one span, new addresses are refused. */
  private static final int MAX_ADDRESSES = 100_000;

  private final int most;
  private final InstantSource clock;
  private final Map<String, Integer> tries = new HashMap<>();
  private Instant spanEnds = Instant.MIN;

  Attempts(int most, InstantSource clock) {
    this.most = most;
    this.clock = clock;
  }

  /** Counts a try at {@code what}, and returns whether it is within the limit. */
  synchronized boolean allow(InetAddress from, String what) {
    if (clock.instant().isAfter(spanEnds)) {
      tries.clear();
      spanEnds = clock.instant().plus(SPAN);
    }
    String key = key(from, what);
    return (tries.size() < MAX_ADDRESSES || tries.containsKey(key))
        && tries.merge(key, 1, Integer::sum) <= most;
  }

  synchronized void forget(InetAddress from, String what) {
    tries.remove(key(from, what));
  }

  private static String key(InetAddress from, String what) {
    byte[] address = from.getAddress();
    // One address can fill only 256 places, whatever it tries.
    return HexFormat.of().formatHex(address, 0, Math.min(8, address.length))
        + " "
        + (what.hashCode() & 255);
  }
}
