package org.quorate.client.reading;

import java.time.Duration;

/** How a source has behaved lately. One that fails rests for longer each time. */
final class SourceHealth {
  /** Short, since an honest replica often lags a new head by a few milliseconds. */
  private static final Duration FIRST_REST = Duration.ofMillis(40);

  /** The rest doubles this often at most, to about 5 s, so a repaired source is soon used again. */
  private static final int MAX_DOUBLINGS = 7;

  final RecordSource source;
  private int failures;
  private long restsUntilNanos = System.nanoTime();

  SourceHealth(RecordSource source) {
    this.source = source;
  }

  /** Whether to ask it now. After failures, a rest's end lets one request through, not a crowd. */
  synchronized boolean claim() {
    if (System.nanoTime() - restsUntilNanos < 0) {
      return false;
    }
    if (failures > 0) {
      rest();
    }
    return true;
  }

  /** Forgives one failure only: serving heads must not clear the record of withholding tiles. */
  synchronized void succeeded() {
    failures = Math.max(0, failures - 1);
    restsUntilNanos = System.nanoTime();
  }

  synchronized void failed() {
    failures = Math.min(failures + 2, MAX_DOUBLINGS + 2);
    rest();
  }

  private void rest() {
    restsUntilNanos = System.nanoTime() + (FIRST_REST.toNanos() << Math.max(0, failures - 2));
  }
}
