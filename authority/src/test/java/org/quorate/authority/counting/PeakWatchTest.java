package org.quorate.authority.counting;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class PeakWatchTest {
  private long millis;
  private long size = 4_000_000;
  private final PeakWatch watch = new PeakWatch(() -> millis * 1_000_000);

  private boolean isPeakAfter(int looks, int perSecond) {
    for (int look = 0; look < looks; look++) {
      millis += 500;
      size += perSecond / 2;
      watch.logHas(size);
    }
    return watch.isPeak();
  }

  @Test
  void onlyALogThatGrowsQuicklyIsAPeak() {
    assertFalse(isPeakAfter(1, 9000), "a long log is no peak at a start");
    assertTrue(isPeakAfter(2, 9000));
    assertFalse(isPeakAfter(4, 600));
    assertTrue(isPeakAfter(4, 9000));
    assertFalse(isPeakAfter(3, 0));
  }

  @Test
  void aPeakEndsThoughNobodyLooks() {
    assertTrue(isPeakAfter(3, 9000));
    millis += 2000;
    assertFalse(watch.isPeak());
  }
}
