package org.quorate.authority.counting;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Whether members are casting so fast that a replica on this machine may need every core. A counter
 * that no longer sees the log grow finds no peak. Thread-safe.
 */
final class PeakWatch {
  private static final int ENTRIES_PER_SECOND = 1000;

  /** A counter looks at the log twice in this time. */
  private static final long WINDOW = Duration.ofSeconds(1).toNanos();

  private final LongSupplier nanos;
  private long sizeAtWindow = -1;
  private long windowBegan;
  private boolean peak;

  PeakWatch(LongSupplier nanos) {
    this.nanos = nanos;
  }

  synchronized void logHas(long size) {
    long now = nanos.getAsLong();
    if (sizeAtWindow < 0 || now - windowBegan >= WINDOW) {
      peak =
          sizeAtWindow >= 0
              && (size - sizeAtWindow) * 1e9 / (now - windowBegan) >= ENTRIES_PER_SECOND;
      sizeAtWindow = size;
      windowBegan = now;
    }
  }

  synchronized boolean isPeak() {
    return peak && nanos.getAsLong() - windowBegan < 2 * WINDOW;
  }
}
