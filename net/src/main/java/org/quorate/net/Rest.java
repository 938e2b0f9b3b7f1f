package org.quorate.net;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets an event loop sleep between its turns, so that it finds several things to do when it wakes.
 * Waking with cold caches costs more than most of those things do.
 */
final class Rest {
  /** The most that a rest delays anything. A loop whose turns take this long never rests. */
  private static final Duration LONGEST = Duration.ofMillis(20);

  private static final Duration FORGONE = Duration.ofMillis(100);

  private final SingleThreadEventLoop loop;
  private final BooleanSupplier allowed;
  private final Runnable take = this::take;
  private boolean planned;
  private long turnBegan;
  private volatile long forgoneUntil = System.nanoTime();

  Rest(EventLoop loop, BooleanSupplier allowed) {
    this.loop = (SingleThreadEventLoop) loop;
    this.allowed = allowed;
  }

  /** Rests once this turn's writes have gone out, if that is allowed by then. */
  void afterThisTurn() {
    if (!planned && !loop.isShuttingDown()) {
      planned = true;
      turnBegan = System.nanoTime();
      loop.executeAfterEventLoopIteration(take);
    }
  }

  /** Takes no rest for a while, since some work needs many turns. Any thread may call this. */
  void forgo() {
    forgoneUntil = System.nanoTime() + FORGONE.toNanos();
  }

  private void take() {
    planned = false;
    long now = System.nanoTime();
    if (now - forgoneUntil >= 0 && allowed.getAsBoolean()) {
      LockSupport.parkNanos(turnBegan + LONGEST.toNanos() - now);
    }
  }
}
