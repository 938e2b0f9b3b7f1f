package org.quorate.client.casting;

import java.util.concurrent.atomic.AtomicLong;

/**
 * A running median of how long one kind of exchange takes for this client's voters, whichever node
 * it is with. It only delays hedges, so that when everything is slow they do not add to the load. A
 * minority of slow or lying nodes cannot move a median, and a lone voter hardly moves it at all.
 */
final class MedianTime {

  /** Each sample moves the estimate by this fraction of itself: tenfold in about 40 samples. */
  private static final int STEP_DIVISOR = 16;

  private final long leastSilence;
  private final long floor;
  private final AtomicLong median;

  MedianTime(long leastSilence) {
    this.leastSilence = leastSilence;
    this.floor = leastSilence / (2 * RetryTiming.SLOWNESS_FACTOR);
    this.median = new AtomicLong(floor);
  }

  void took(long nanos) {
    long known = median.get();
    long step = known / STEP_DIVISOR;
    long next =
        Math.clamp(nanos > known ? known + step : known - step, floor, RetryTiming.MAX_SILENCE);
    if (next != known) {
      median.compareAndSet(known, next);
    }
  }

  /** How long a node may be silent before another is asked too. */
  long silence() {
    return Math.clamp(
        RetryTiming.SLOWNESS_FACTOR * median.get(), leastSilence, RetryTiming.MAX_SILENCE);
  }
}
