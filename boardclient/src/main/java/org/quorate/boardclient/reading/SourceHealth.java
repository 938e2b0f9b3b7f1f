package org.quorate.boardclient.reading;

import java.time.Duration;
import org.quorate.base.Backoff;

/** How a source has behaved lately. One that fails rests for longer each time. */
final class SourceHealth {
  /** Short, since an honest replica often lags a new head by a few milliseconds. */
  private static final Duration FIRST_REST = Duration.ofMillis(40);

  /** The rest doubles this often at most, to about 5 s, so a repaired source is soon used again. */
  private static final int MAX_DOUBLINGS = 7;

  final RecordSource source;

  /** A failure takes two answers: serving heads must not clear the record of withholding tiles. */
  private final Backoff rest = new Backoff(FIRST_REST.toNanos(), MAX_DOUBLINGS, 2);

  SourceHealth(RecordSource source) {
    this.source = source;
  }

  /** Whether to ask it now. After failures, a rest's end lets one request through, not a crowd. */
  synchronized boolean claim() {
    long now = System.nanoTime();
    boolean free = rest.isOver(now);
    if (free && rest.faults() > 0) {
      rest.again(now);
    }
    return free;
  }

  synchronized void succeeded() {
    rest.answered();
    rest.endAt(System.nanoTime());
  }

  synchronized void failed() {
    rest.failed(System.nanoTime());
  }
}
