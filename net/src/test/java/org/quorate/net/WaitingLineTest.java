package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WaitingLineTest {
  private long millis;
  private final WaitingLine line = new WaitingLine(() -> millis * 1_000_000);

  /** A server that lets in 2 members a millisecond, of 1 and then for ten seconds of 5. */
  @Test
  void aBacklogReturnsAboutAsFastAsItIsServedAndKeepsTheServerBusy() {
    int[] returning = new int[100_000];
    int waiting = 0;
    int refusals = 0;
    long drainedAt = 0;
    for (; millis < 60_000; millis++) {
      int arriving = millis < 5000 ? 1 : millis < 15_000 ? 5 : 0;
      waiting += arriving;
      for (int i = 0; i < arriving + returning[(int) millis]; i++) {
        if (i < 2) {
          line.admitted();
          waiting--;
          drainedAt = millis;
        } else {
          Response refusal = line.refuse();
          assertTrue(refusal.isQueued());
          returning[(int) (millis + refusal.retryAfter().toMillis())]++;
          refusals++;
        }
      }
    }
    assertEquals(0, waiting);
    // 30,000 must wait, and a server that is never idle would be done at 30 s.
    // With half a second for all, they would be refused 750,000 times.
    assertTrue(refusals < 4 * 30_000, refusals + " refusals");
    assertTrue(drainedAt < 33_000, "drained at " + drainedAt);
  }

  @Test
  void noWaitIsMuchOverTheLongest() {
    for (int i = 0; i < 100_000; i++) {
      Duration wait = line.refuse().retryAfter();
      assertTrue(wait.compareTo(WaitingLine.LONGEST.plus(WaitingLine.SHORTEST)) <= 0);
    }
  }
}
