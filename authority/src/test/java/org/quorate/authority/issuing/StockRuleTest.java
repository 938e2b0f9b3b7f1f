package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.quorate.lab.fixture.memory.Rehearsal;
import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.Sealer;

class StockRuleTest {
  private static final int MOST = 3200;

  private StockRule rule = new StockRule(MOST, 0, MOST, 800);
  private int kits;
  private int prepared;
  private long taken;
  private long now;

  /** Plays some periods, and returns the stock after them. */
  private int play(int periods, int opens, double cpuShare) {
    for (int i = 0; i < periods; i++) {
      now += StockRule.PERIOD;
      prepared = Math.max(0, prepared - opens);
      taken += opens;
      StockRule.Duty duty;
      while ((duty = rule.next(prepared, taken, kits, cpuShare, now)) != StockRule.Duty.REST) {
        if (duty == StockRule.Duty.KITS) {
          assertEquals(rule.deepest(taken), prepared, "sessions come first");
          kits += StockRule.BULK;
        } else {
          prepared += StockRule.BULK;
        }
      }
    }
    return prepared;
  }

  @Test
  void itDeepensWhenIdleIsSpentWhenBusyAndIsReplacedWithSpareCpu() {
    assertEquals(StockRule.LEAST, play(5, 160, 0.75));
    assertEquals(MOST, play(5, 0, 0.3));
    assertEquals(MOST, play(5, 160, 0.3));
    assertEquals(MOST - 5 * 160, play(5, 160, 0.9));
    assertEquals(StockRule.LEAST, play(50, 160, 0.9));
    assertEquals(MOST, play(1, 160, 0.3));
  }

  @Test
  void aServerThatWasNeverIdleStillBuildsItsReserve() {
    rule = new StockRule(MOST, 1600, Long.MAX_VALUE, 0);
    assertEquals(MOST, play(5, 160, 0.6));
    assertEquals(MOST, play(5, 160, 0.75));
  }

  @Test
  void itsOwnShareIsPreparedOnceAndOnlyTheReserveIsReplaced() {
    rule = new StockRule(MOST, 1600, Long.MAX_VALUE, 0);
    assertEquals(MOST + 1600, play(1, 0, 0.3));
    assertEquals(MOST + 800, play(5, 160, 0.3));
    assertEquals(MOST + 800, play(5, 0, 0.3));
    assertEquals(MOST, play(50, 160, 0.3));
  }

  @Test
  void onlyAnIdleServerMakesKits() {
    play(5, 160, 0.3);
    play(5, 0, 0.9);
    assertEquals(0, kits);
    play(1, 0, 0.3);
    assertEquals(800, kits);
    kits = 0;
    play(5, 160, 0.3);
    assertEquals(0, kits);
  }

  @Test
  void theHeapAndTheRollBoundIt() {
    Parameters large = Rehearsal.standard(4_200_000);
    assertEquals(65_625 + 150_000, StockRule.of(large, 4, 8L << 30, 4_800).deepest(0));
    assertEquals(
        (48 << 20) / Sealer.preparedBytes(large),
        StockRule.of(large, 1, 384 << 20, 4_800).deepest(0));
  }
}
