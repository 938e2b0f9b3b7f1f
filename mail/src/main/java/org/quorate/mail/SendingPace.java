package org.quorate.mail;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Futures;

/**
 * When the next message may start, on any connection. Starts are evenly spaced. After a deferral
 * all wait, and the wait doubles for as long as the server takes nothing.
 */
final class SendingPace {
  /** At most 64 times the first pause. */
  private static final int DOUBLINGS = 6;

  private final long gap;
  private final long firstPause;
  private long nextTurn = System.nanoTime();
  private long pausedUntil = nextTurn;
  private long firstDeferral;
  private boolean deferring;
  private int pauses;
  private @Nullable String whyStopped;

  SendingPace(double perSecond, Duration firstPause) {
    gap = (long) (1e9 / perSecond);
    this.firstPause = firstPause.toNanos();
  }

  /** Returns false if the run is stopped. */
  synchronized boolean awaitTurn() throws InterruptedIOException {
    while (whyStopped == null) {
      long now = System.nanoTime();
      long wait = Math.max(nextTurn - now, pausedUntil - now);
      if (wait <= 0) {
        // A wait ends up to a millisecond late, which must not add up.
        nextTurn = now - Math.min(now - nextTurn, TimeUnit.MILLISECONDS.toNanos(2)) + gap;
        return true;
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, wait);
      } catch (InterruptedException e) {
        throw Futures.interrupted();
      }
    }
    return false;
  }

  /** Before messages that have each been deferred this many times. */
  synchronized void restBefore(int attempts) {
    long until = System.nanoTime() + (firstPause << Math.min(2 * attempts, DOUBLINGS));
    pausedUntil += Math.max(0, until - pausedUntil);
  }

  synchronized void taken() {
    pauses = 0;
    deferring = false;
  }

  /** Returns for how long the server has only been deferring, and holds nothing up. */
  synchronized Duration noteDeferral() {
    if (!deferring) {
      deferring = true;
      firstDeferral = System.nanoTime();
    }
    return Duration.ofNanos(System.nanoTime() - firstDeferral);
  }

  /** The same, but all wait. */
  synchronized Duration deferred() {
    long now = System.nanoTime();
    if (now - pausedUntil >= 0) {
      pausedUntil = now + (firstPause << Math.min(pauses++, DOUBLINGS));
    }
    return noteDeferral();
  }

  /** The first reason stands. */
  synchronized void stop(String why) {
    if (whyStopped == null) {
      whyStopped = why;
    }
    notifyAll();
  }

  synchronized Optional<String> whyStopped() {
    return Optional.ofNullable(whyStopped);
  }
}
