package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LimitsTest {
  private final AtomicLong uptime = new AtomicLong();

  private void pass(Duration time) {
    uptime.addAndGet(time.toNanos());
  }

  @Test
  void aRateLimitGivesItsBurstThenItsRateAndForgetsIdleKeys() {
    RateLimit limit = new RateLimit(10, 5, uptime::get);
    assertEquals(5, IntStream.range(0, 100).filter(_ -> limit.take(1)).count());
    assertTrue(limit.take(2));
    pass(Duration.ofMillis(300));
    assertEquals(3, IntStream.range(0, 100).filter(_ -> limit.take(1)).count());
    for (int key = 10; key < 10_000; key++) {
      pass(Duration.ofMillis(10));
      assertTrue(limit.take(key));
    }
    assertEquals(10, limit.keysRemembered());
  }

  @Test
  void aDebtIsAtMostOneBucket() {
    RateLimit limit = new RateLimit(10, 5, uptime::get);
    IntStream.range(0, 100).forEach(_ -> limit.charge(1));
    pass(Duration.ofMillis(599));
    assertTrue(limit.isEmpty(1));
    pass(Duration.ofMillis(1));
    assertEquals(1, IntStream.range(0, 100).filter(_ -> limit.take(1)).count());
  }

  @Test
  void aSpikeShedsNobodyAndAStandingQueueNarrowsTheWindowUntilItDrains() {
    LoadShedder shedder = new LoadShedder(1, uptime::get);
    long late = 2 * LoadShedder.TARGET.toNanos();
    pass(Duration.ofMinutes(1));
    shedder.queued(false);
    shedder.started(uptime.get() - 100 * late);
    assertEquals(1000, opensAdmitted(shedder));

    pass(LoadShedder.PATIENCE.plusMillis(1));
    shedder.started(uptime.get() - late);
    assertFalse(shedder.admitsOpen());
    assertEquals(LoadShedder.WINDOW_PER_THREAD, opensAdmitted(shedder));
    IntStream.range(0, 500).forEach(_ -> shedder.started(uptime.get() - late));
    assertEquals(LoadShedder.MIN_WINDOW, opensAdmitted(shedder));
    IntStream.range(0, 50).forEach(_ -> shedder.started(uptime.get()));
    assertTrue(opensAdmitted(shedder) > 2 * LoadShedder.MIN_WINDOW);

    pass(LoadShedder.MEMORY);
    assertEquals(1000, opensAdmitted(shedder));
  }

  /** How many of 1,000 simultaneous opens get in. They then finish. */
  private static int opensAdmitted(LoadShedder shedder) {
    int admitted = 0;
    for (; admitted < 1000 && shedder.admitsOpen(); admitted++) {
      shedder.queued(true);
    }
    IntStream.range(0, admitted).forEach(_ -> shedder.finished(true));
    return admitted;
  }
}
