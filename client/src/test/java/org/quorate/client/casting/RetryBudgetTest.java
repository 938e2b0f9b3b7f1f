package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final AtomicLong now = new AtomicLong();
  private final RetryBudget budget = new RetryBudget(now::get);

  @Test
  void onlyTimeAndSuccessesPayForRetries() {
    assertEquals(RetryBudget.MOST, spendAll());
    now.addAndGet(5 * RetryBudget.TRICKLE_NANOS);
    assertEquals(5, spendAll());
    budget.succeeded();
    assertEquals(RetryBudget.PER_SUCCESS, spendAll());
    now.addAndGet(Duration.ofDays(1).toNanos());
    assertEquals(RetryBudget.MOST, spendAll());
  }

  @Test
  void pausesGrowPastTwoSecondsOnlyInALongOutage() {
    assertTrue(pauseAfter(Duration.ofSeconds(11)).toMillis() <= 2_000);
    long late = pauseAfter(Duration.ofHours(1)).toMillis();
    assertTrue(late >= 5_000 && late <= 10_000, late + " ms");
  }

  private static Duration pauseAfter(Duration waited) {
    return Duration.ofNanos(RetryTiming.afterFailure(1000, Duration.ofDays(1), waited.toNanos()));
  }

  private int spendAll() {
    int spent = 0;
    while (budget.trySpend()) {
      spent++;
    }
    return spent;
  }
}
