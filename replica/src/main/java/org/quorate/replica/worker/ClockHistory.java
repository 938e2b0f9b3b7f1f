package org.quorate.replica.worker;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import org.quorate.boardclient.health.BoardClocks;

/** What this machine's clock has read lately, to answer {@link BoardClocks}. Thread-safe. */
public final class ClockHistory {
  private record Reading(Instant time, long nanos) {}

  private final InstantSource clock;

  /** The newest first. */
  private final Deque<Reading> readings = new ArrayDeque<>();

  public ClockHistory(InstantSource clock) {
    this.clock = clock;
  }

  /** Call it several times a second. */
  public synchronized void read() {
    long nanos = System.nanoTime();
    readings.addFirst(new Reading(clock.instant(), nanos));
    while (nanos - readings.getLast().nanos() > 2 * BoardClocks.MEMORY.toNanos()) {
      readings.removeLast();
    }
  }

  /** For how long every reading has been at or past the time; empty if the clock is not now. */
  public synchronized Optional<Duration> pastFor(Instant time) {
    long now = System.nanoTime();
    if (clock.instant().isBefore(time)) {
      return Optional.empty();
    }
    long since = now;
    for (Reading reading : readings) {
      if (reading.time().isBefore(time)) {
        break;
      }
      since = reading.nanos();
    }
    return Optional.of(Duration.ofNanos(now - since));
  }
}
