package org.quorate.replica.sequencer;

import java.time.Instant;
import java.time.InstantSource;

/**
 * Whether this process may vote for the board's first block. One that began after voting opened
 * cannot tell an election that never started from one whose disks were lost, so it may not, unless
 * the authorities show that no log has begun. The permit lives in memory alone. Thread-safe.
 */
public final class StartPermit {
  private final Instant opens;
  private final InstantSource clock;
  private volatile boolean granted;

  public StartPermit(Instant opens, InstantSource clock) {
    this.opens = opens;
    this.clock = clock;
    this.granted = clock.instant().isBefore(opens);
  }

  /** Call it once it is known that no log has begun. */
  public void grant() {
    granted = true;
  }

  public boolean isGranted() {
    return granted;
  }

  /** Whether to work for a first block now, even with nothing to order. */
  boolean isDue() {
    return granted && !clock.instant().isBefore(opens);
  }
}
