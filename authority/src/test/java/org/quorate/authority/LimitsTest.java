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
  void noncesIncreaseExpireAndBelongToOneProcess() {
    Nonces nonces = new Nonces(uptime::get);
    byte[] first = nonces.issue();
    byte[] second = nonces.issue();
    assertTrue(nonces.tickOf(first).getAsLong() < nonces.tickOf(second).getAsLong());
    assertTrue(new Nonces(uptime::get).tickOf(first).isEmpty());
    for (int i = 0; i < first.length; i++) {
      byte[] changed = first.clone();
      changed[i] ^= 1;
      assertTrue(nonces.tickOf(changed).isEmpty());
    }
    pass(Nonces.LIFETIME.plusMillis(1));
    assertTrue(nonces.tickOf(second).isEmpty());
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
  void aSpikeShedsNobodyAndAStandingQueueShedsUntilItDrains() {
    Admission admission = new Admission(uptime::get);
    pass(Duration.ofMinutes(1));
    admission.queued();
    long queuedAt = uptime.get();
    pass(Duration.ofSeconds(1));
    admission.started(queuedAt);
    assertTrue(admission.admitsOpen());

    pass(Admission.PATIENCE.plusMillis(1));
    admission.started(uptime.get() - 2 * Admission.TARGET.toNanos());
    assertFalse(admission.admitsOpen());
    admission.started(uptime.get());
    assertTrue(admission.admitsOpen());
    admission.started(uptime.get() - 2 * Admission.TARGET.toNanos());
    assertFalse(admission.admitsOpen(), "the same overload gets no second patience");
    admission.finished();
    assertTrue(admission.admitsOpen());
  }
}
