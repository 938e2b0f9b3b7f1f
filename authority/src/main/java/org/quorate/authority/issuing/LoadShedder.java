package org.quorate.authority.issuing;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Decides from queueing delay whether a new session may start. A short spike, such as a pause for
 * garbage collection, sheds nobody. Under a standing queue only a window of opens may be queued at
 * once, so sessions start as fast as earlier work finishes, and the window follows the delay.
 */
final class LoadShedder {
  /** The queueing delay to hold under overload. A voter meets it once at each of four steps. */
  static final Duration TARGET = Duration.ofMillis(50);

  /** How long the delay must stay above the target before shedding starts. */
  static final Duration PATIENCE = Duration.ofMillis(100);

  /** An overload is over when nobody has been shed for this long. */
  static final Duration MEMORY = Duration.ofSeconds(1);

  /** The first window: about the sessions that one thread finishes within the target delay. */
  static final int WINDOW_PER_THREAD = 32;

  /** The window never closes, so some voters get in even while masks fill the queue. */
  static final int MIN_WINDOW = 4;

  /** The window changes by this factor for each batch that starts late, or on time. */
  private static final double WINDOW_STEP = 1.02;

  private final LongSupplier uptime;
  private final int threads;
  private int unfinished;
  private int unfinishedOpens;
  private double window;
  private long delay;
  private long lateSince;
  private long lastShed = -MEMORY.toNanos();

  LoadShedder(int threads, LongSupplier uptime) {
    this.threads = threads;
    this.uptime = uptime;
  }

  /** A request joined the queue. */
  synchronized void queued(boolean open) {
    unfinished++;
    unfinishedOpens += open ? 1 : 0;
  }

  /** Work began on a batch whose oldest request was queued at this uptime. */
  synchronized void started(long queuedAt) {
    long now = uptime.getAsLong();
    if (!isLate()) {
      lateSince = now;
    }
    delay = Math.max(0, now - queuedAt);
    if (isShedding(now)) {
      window = Math.max(MIN_WINDOW, isLate() ? window / WINDOW_STEP : window * WINDOW_STEP);
    }
  }

  /** A queued request was answered or refused. */
  synchronized void finished(boolean open) {
    unfinishedOpens -= open ? 1 : 0;
    if (--unfinished == 0) {
      delay = 0;
    }
  }

  /** Whether to accept an open now. */
  synchronized boolean admitsOpen() {
    long now = uptime.getAsLong();
    if (!isShedding(now)) {
      if (!isLate() || now - lateSince <= PATIENCE.toNanos()) {
        return true;
      }
      window = WINDOW_PER_THREAD * threads;
    } else if (unfinishedOpens < window) {
      return true;
    }
    lastShed = now;
    return false;
  }

  /** Whether opens are being refused, and the next one would be too. */
  synchronized boolean isFull() {
    return isShedding(uptime.getAsLong()) && unfinishedOpens >= window;
  }

  /** Whether an open has been refused lately. */
  synchronized boolean isShedding() {
    return isShedding(uptime.getAsLong());
  }

  /** How long the latest batch waited; zero when idle. */
  synchronized Duration delay() {
    return Duration.ofNanos(delay);
  }

  private boolean isLate() {
    return delay > TARGET.toNanos();
  }

  private boolean isShedding(long now) {
    return now - lastShed < MEMORY.toNanos();
  }
}
