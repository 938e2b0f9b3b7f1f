package org.quorate.lab.drill.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.quorate.lab.drill.LoadClock;
import org.quorate.net.Network;

/**
 * Plays a generator's schedule no faster than its own threads get through the work. In a
 * <i>round</i>, each of them finishes what it had in hand, and then the schedule may go one
 * <i>stride</i> further. So a generator that is short of CPU is late, and does not take on more
 * than it can finish. The servers' speed plays no part (journal/bugs/B2830.md).
 */
final class Pace {
  private static final Duration LEAST_ROUND = Duration.ofMillis(50);

  /** Twice that, so a late generator can catch up. */
  private static final long LEAST_STRIDE_MICROS = 100_000;

  /**
   * A stride has so many real voters at least, or a few would be late for the mere waking of
   * threads. Lean ones do not count, since their loops finish old work first by themselves.
   */
  private static final int VOTERS_IN_A_STRIDE = 8;

  /** A thread that stands still for less than this holds up nobody on another. */
  private static final long LEAD_MICROS = 500_000;

  private record Step(long micros, long number, Network loop, Runnable task) {}

  private final LoadClock clock;
  private final Lateness lateness;
  private final long strideMicros;
  private final Queue<Step> held =
      new PriorityQueue<>(Comparator.comparingLong(Step::micros).thenComparingLong(Step::number));
  private long steps;
  private volatile long reachMicros;

  /** It begins at that microsecond of the load. So many real voters come a second at the peak. */
  Pace(LoadClock clock, Lateness lateness, long fromMicros, double realPerS) {
    this.clock = clock;
    this.lateness = lateness;
    strideMicros = Math.max(LEAST_STRIDE_MICROS, (int) (VOTERS_IN_A_STRIDE * 1e6 / realPerS));
    reachMicros = fromMicros + LEAD_MICROS;
  }

  /** The microsecond of the load up to which the schedule may be played. */
  long reachMicros() {
    return reachMicros;
  }

  /** Runs the task on that network's loop at this microsecond of the load, or as soon as it may. */
  void runAt(long micros, Network loop, Runnable task) {
    loop.after(
        clock.until(micros),
        () -> {
          if (micros <= reachMicros || !hold(micros, loop, task)) {
            lateness.note(micros, clock.millis());
            task.run();
          }
        });
  }

  private synchronized boolean hold(long micros, Network loop, Runnable task) {
    return micros > reachMicros && held.add(new Step(micros, steps++, loop, task));
  }

  /**
   * Makes rounds until it is interrupted.
   *
   * @param loops one network on each of the generator's loops
   * @param arithmetic how long the oldest step that no thread has begun to compute has waited
   */
  boolean keep(List<Network> loops, Supplier<Duration> arithmetic) throws InterruptedException {
    while (true) {
      long began = System.nanoTime();
      CountDownLatch turned = new CountDownLatch(loops.size());
      loops.forEach(loop -> loop.after(Duration.ZERO, turned::countDown));
      Thread.sleep(LEAST_ROUND);
      turned.await();
      while (arithmetic.get().toNanos() > System.nanoTime() - began) {
        Thread.sleep(LEAST_ROUND.dividedBy(5));
      }
      stride();
    }
  }

  /** A round has ended. */
  void stride() {
    List<Step> due = new ArrayList<>();
    synchronized (this) {
      long farthest = Math.max(0, clock.millis() * 1000L) + LEAD_MICROS;
      reachMicros = Math.min(reachMicros + strideMicros, farthest);
      while (!held.isEmpty() && held.element().micros <= reachMicros) {
        due.add(held.remove());
      }
    }
    due.forEach(step -> runAt(step.micros, step.loop, step.task));
  }
}
