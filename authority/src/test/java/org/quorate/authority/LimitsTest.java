package org.quorate.authority;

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
    Admission admission = new Admission(1, uptime::get);
    long late = 2 * Admission.TARGET.toNanos();
    pass(Duration.ofMinutes(1));
    admission.queued(false);
    admission.started(uptime.get() - 100 * late);
    assertEquals(1000, opensAdmitted(admission));

    pass(Admission.PATIENCE.plusMillis(1));
    admission.started(uptime.get() - late);
    assertFalse(admission.admitsOpen());
    assertEquals(Admission.WINDOW_PER_THREAD, opensAdmitted(admission));
    IntStream.range(0, 500).forEach(_ -> admission.started(uptime.get() - late));
    assertEquals(Admission.MIN_WINDOW, opensAdmitted(admission));
    IntStream.range(0, 50).forEach(_ -> admission.started(uptime.get()));
    assertTrue(opensAdmitted(admission) > 2 * Admission.MIN_WINDOW);

    pass(Admission.MEMORY);
    assertEquals(1000, opensAdmitted(admission));
  }

  /** How many of 1,000 simultaneous opens get in. They then finish. */
  private static int opensAdmitted(Admission admission) {
    int admitted = 0;
    for (; admitted < 1000 && admission.admitsOpen(); admitted++) {
      admission.queued(true);
    }
    IntStream.range(0, admitted).forEach(_ -> admission.finished(true));
    return admitted;
  }
}
