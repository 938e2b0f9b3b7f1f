package org.quorate.desk;

import java.net.InetAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import org.apache.commons.codec.digest.DigestUtils;

/** Counts tries by network address, in spans of ten minutes. An IPv6 /64 is one address. */
final class Attempts {
  private static final Duration SPAN = Duration.ofMinutes(10);

  /** Past this many counts in one span, a try that has none yet is refused. */
  private static final int MAX_COUNTS = 100_000;

  /** The same for one address, so that it cannot use up those of others. */
  static final int MAX_COUNTS_OF_AN_ADDRESS = 256;

  private final int most;
  private final InstantSource clock;

  /** By address, and then by the hash of what was tried. */
  private final Map<String, Map<String, Integer>> tries = new HashMap<>();

  private int counts;
  private Instant spanEnds = Instant.MIN;

  Attempts(int most, InstantSource clock) {
    this.most = most;
    this.clock = clock;
  }

  /** Counts a try at {@code what}, and returns whether it is within the limit. */
  synchronized boolean allow(InetAddress from, String what) {
    if (clock.instant().isAfter(spanEnds)) {
      tries.clear();
      counts = 0;
      spanEnds = clock.instant().plus(SPAN);
    }
    Map<String, Integer> own = tries.getOrDefault(key(from), new HashMap<>());
    String hash = DigestUtils.sha256Hex(what);
    if (!own.containsKey(hash)) {
      if (counts == MAX_COUNTS || own.size() == MAX_COUNTS_OF_AN_ADDRESS) {
        return false;
      }
      counts++;
      tries.put(key(from), own);
    }
    return own.merge(hash, 1, Integer::sum) <= most;
  }

  synchronized void forget(InetAddress from, String what) {
    Map<String, Integer> own = tries.get(key(from));
    if (own != null && own.remove(DigestUtils.sha256Hex(what)) != null) {
      counts--;
      if (own.isEmpty()) {
        tries.remove(key(from));
      }
    }
  }

  private static String key(InetAddress from) {
    byte[] address = from.getAddress();
    return HexFormat.of().formatHex(address, 0, Math.min(8, address.length));
  }
}
