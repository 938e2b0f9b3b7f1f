package org.quorate.authority;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides from queueing delay whether a new session may start. A short spike, such as a pause for
 * garbage collection, sheds nobody; a standing queue sheds opens until it has drained.
 */
final class Admission {
  /** The queueing delay to hold under overload. A voter meets it once at each of four steps. */
  static final Duration TARGET = Duration.ofMillis(50);

  /** How long the delay must stay above the target before shedding starts. */
  static final Duration PATIENCE = Duration.ofMillis(250);

  /** For this long after shedding, the overload is taken to be the same one, with no patience. */
  static final Duration MEMORY = Duration.ofSeconds(1);

  private final LongSupplier uptime;
  private int unfinished;
  private long delay;
  private long lastBelowTarget;
  private long lastShed = -MEMORY.toNanos();

  Admission(LongSupplier uptime) {
    this.uptime = uptime;
  }

  /** A request joined the queue. */
  synchronized void queued() {
    if (unfinished++ == 0) {
      observe(0);
    }
  }

  /** Work began on a batch whose oldest request was queued at this uptime. */
  synchronized void started(long queuedAt) {
    observe(uptime.getAsLong() - queuedAt);
  }

  /** A queued request was answered or refused. */
  synchronized void finished() {
    if (--unfinished == 0) {
      observe(0);
    }
  }

  /** Whether to accept an open now. */
  synchronized boolean admitsOpen() {
    long now = uptime.getAsLong();
    boolean standing =
        now - lastBelowTarget > PATIENCE.toNanos() || now - lastShed < MEMORY.toNanos();
    if (delay > TARGET.toNanos() && standing) {
      lastShed = now;
      return false;
    }
    return true;
  }

  /** How long the latest batch waited; zero when idle. */
  synchronized Duration delay() {
    return Duration.ofNanos(delay);
  }

  private void observe(long nanos) {
    if (nanos <= TARGET.toNanos() || delay <= TARGET.toNanos()) {
      lastBelowTarget = uptime.getAsLong();
    }
    delay = nanos;
  }
}
