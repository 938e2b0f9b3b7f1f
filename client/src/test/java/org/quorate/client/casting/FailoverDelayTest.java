package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FailoverDelayTest {
  private static final long TWO_MINUTES = Duration.ofMinutes(2).toNanos();

  private final FailoverDelay pacing = new FailoverDelay(3);

  @Test
  void twoMinutesOfSilenceCostTheServersAboutTenHandshakesOfHers() {
    assertTrue(triesWithin(TWO_MINUTES, true) <= 13);
  }

  @Test
  void aWaitingMemberGetsPastThreeDeadSealersAtOnceAndAReaderTakesHerTime() {
    assertEquals(4, triesWithin(1, true));
    pacing.openedPromptly();
    assertEquals(1, triesWithin(1, false));
  }

  @Test
  void onceAServerHasProvedSlowSheHedgesSlowly() {
    pacing.cameLate();
    assertEquals(1, triesWithin(1, true));
  }

  @Test
  void serversThatRefuseAtOnceDoNotSlowHerDown() {
    for (int i = 0; i < 100; i++) {
      pacing.started(true, 0);
      assertEquals(0, pacing.remaining(true, 0));
    }
  }

  /** Every attempt is overdue at once. */
  private int triesWithin(long span, boolean cast) {
    int tries = 0;
    for (long now = 0; now < span; now += pacing.remaining(cast, now)) {
      pacing.started(cast, now);
      pacing.overdue();
      tries++;
    }
    return tries;
  }
}
