package org.quorate.authority.issuing;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.function.LongSupplier;

/**
 * The seals that this server has given out. Each buys one post that the server does not verify.
 * Thread-safe. When it is full, the oldest goes.
 */
final class RecentSeals {
  /** She has her seal from when she reviews her answers until she presses Cast. */
  private static final long LIFETIME = SessionTable.LIFETIME.toNanos();

  private final LinkedHashMap<Long, Long> givenAt = new LinkedHashMap<>();
  private final int capacity;
  private final LongSupplier uptime;

  RecentSeals(int capacity, LongSupplier uptime) {
    this.capacity = capacity;
    this.uptime = uptime;
  }

  synchronized void add(byte[] seal) {
    givenAt.put(key(seal), uptime.getAsLong());
    if (givenAt.size() > capacity) {
      givenAt.pollFirstEntry();
    }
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
