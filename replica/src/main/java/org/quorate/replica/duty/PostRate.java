package org.quorate.replica.duty;

import java.util.concurrent.atomic.AtomicInteger;

/** How many ballots a second are posted to one worker. */
public final class PostRate {
  /** Longer than the turns that equally near replicas take, so that it gives their mean. */
  private static final long WINDOW_MS = 1000;

  private final AtomicInteger posts = new AtomicInteger();
  private long windowStart;
  private int rate;

  public PostRate(long now) {
    windowStart = now;
  }

  /** Any thread may call this. */
  public void posted() {
    posts.incrementAndGet();
  }

  /** Call it several times a second, from one thread. */
  public int perSecond(long now) {
    if (now - windowStart >= WINDOW_MS) {
      rate = (int) (posts.getAndSet(0) * 1000L / (now - windowStart));
      windowStart = now;
    }
    return rate;
  }
}
