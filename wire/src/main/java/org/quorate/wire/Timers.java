package org.quorate.wire;

import io.vertx.core.Context;
import io.vertx.core.internal.ContextInternal;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** Timers straight on an event loop, without the registry that Vert.x keeps for its own. */
final class Timers {
  private Timers() {}

  /** Never fires once the loop has shut down. */
  static Cancel after(Context loop, Duration delay, Runnable task) {
    ContextInternal context = (ContextInternal) loop;
    try {
      var timer =
          context
              .nettyEventLoop()
              .schedule(() -> context.dispatch(task), delay.toNanos(), TimeUnit.NANOSECONDS);
      return () -> timer.cancel(false);
    } catch (RejectedExecutionException e) {
      return () -> {};
    }
  }
}
