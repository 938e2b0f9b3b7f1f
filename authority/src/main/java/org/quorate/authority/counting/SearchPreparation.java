package org.quorate.authority.counting;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.quorate.protocol.tally.CountFinder;

/**
 * Builds the table that shortens the search for the counts, while voting is open. Linux ignores a
 * Java thread's priority, so this thread rests three times as long as it works. Nothing waits for
 * it: a search uses as much of the table as there is.
 */
final class SearchPreparation implements AutoCloseable {
  private static final Duration WORK = Duration.ofMillis(20);
  private static final int RESTS_PER_WORK = 3;

  private final BooleanSupplier isTooLate;
  private final CountDownLatch stopping = new CountDownLatch(1);
  private final Thread thread;
  private long workingSince;

  SearchPreparation(CountFinder finder, BooleanSupplier isTooLate) {
    this.isTooLate = isTooLate;
    thread =
        Thread.ofPlatform()
            .daemon()
            .name("search-table")
            .unstarted(() -> finder.prepare(this::restAndSayWhetherToStop));
  }

  void start() {
    workingSince = System.nanoTime();
    thread.start();
  }

  private boolean restAndSayWhetherToStop() {
    long worked = System.nanoTime() - workingSince;
    if (worked >= WORK.toNanos()) {
      try {
        // A paused process must not rest for as long again.
        long rest = RESTS_PER_WORK * Math.min(worked, Duration.ofSeconds(1).toNanos());
        var _ = stopping.await(rest, TimeUnit.NANOSECONDS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return true;
      }
      workingSince = System.nanoTime();
    }
    return stopping.getCount() == 0 || isTooLate.getAsBoolean();
  }

  @Override
  public void close() {
    stopping.countDown();
  }
}
