package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;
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
}
