package org.quorate.authority.issuing;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.quorate.protocol.line.CastingLimits;

/**
 * When each other authority last answered this server, for its operator. The detector cannot tell
 * that: it measures against those that answer, so it names nobody once too few do. Thread-safe.
 */
final class PeersHeard {
  /** Time for a lost frame to be given up, and for the probe after it. */
  private static final long LIMIT = CastingLimits.GIVE_UP + 2_000;

  private final int self;
  private final LongSupplier uptime;
  private final AtomicLongArray heardAt;

  PeersHeard(int self, int authorities, LongSupplier uptime) {
    this.self = self;
    this.uptime = uptime;
    long now = uptime.getAsLong();
    heardAt = new AtomicLongArray(IntStream.range(0, authorities).mapToLong(_ -> now).toArray());
  }

  void heard(int authority) {
    heardAt.set(authority - 1, uptime.getAsLong());
  }

  List<Integer> unreached() {
    long now = uptime.getAsLong();
    return IntStream.rangeClosed(1, heardAt.length())
        .filter(j -> j != self && now - heardAt.get(j - 1) > LIMIT)
        .boxed()
        .toList();
  }
}
