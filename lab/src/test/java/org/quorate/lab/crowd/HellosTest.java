package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.lab.crowd.Counts.Count;

/** Who says hello on arrival, at servers with far more CPU than they need. Times are virtual. */
@Tag("simulator")
final class HellosTest {
  /** B2820. Those of the first seconds do, until the lights show the crowd. */
  @Test
  void aCrowdDoesNot() {
    CrowdFigures run = arriving(700);
    assertAtMost(run.receipts() / 5, run.count(Count.HELLOS));
  }

  @Test
  void everyMemberOfASmallElectionDoesAndKeepsThatConnection() {
    CrowdFigures run = arriving(50);
    assertEquals(run.receipts(), run.count(Count.HELLOS));
    assertEquals(run.receipts(), run.count(Count.HANDSHAKES));
  }

  private static CrowdFigures arriving(int perSecond) {
    Setting setting = Runs.small().arrive(25, perSecond);
    setting.speed = 4;
    setting.reading = 4_000;
    setting.review = 1_000;
    CrowdFigures run = Crowd.run(setting);
    assertEquals(0, run.lost());
    return run;
  }
}
