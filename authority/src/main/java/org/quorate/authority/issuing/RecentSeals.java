package org.quorate.authority.issuing;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/**
 * The seals that this server has just given out. Each buys one relayed post, so that nobody can
 * spend the server's standing with the replicas on junk. Thread-safe.
 */
final class RecentSeals {
  /** A voter posts as soon as she has checked and saved her ballot. */
  private static final long LIFETIME = Duration.ofSeconds(30).toNanos();

  private final LinkedHashMap<Long, Long> givenAt = new LinkedHashMap<>();
  private final LongSupplier uptime;

  RecentSeals(LongSupplier uptime) {
    this.uptime = uptime;
  }

  synchronized void add(byte[] seal) {
    givenAt.put(key(seal), uptime.getAsLong());
  }

  /** True once for each seal. */
  synchronized boolean spend(byte[] seal) {
    return givenAt.remove(key(seal)) != null;
  }

  synchronized void expire() {
    long now = uptime.getAsLong();
    while (!givenAt.isEmpty() && now - givenAt.firstEntry().getValue() > LIFETIME) {
      givenAt.pollFirstEntry();
    }
  }

  private static long key(byte[] seal) {
    return ByteBuffer.wrap(seal).getLong();
  }
}
