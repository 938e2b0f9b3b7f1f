package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.lab.crowd.Counts.Count;

/** Three sites fail, and the servers that are left differ in speed. All times are virtual. */
@Tag("simulator")
final class UnevenServersTest {
  /** B2520. */
  @Test
  void membersDoNotHerdFromServerToServer() {
    Setting setting = TightScenarios.uneven(Runs.small(), 0.58);
    CrowdFigures run = Crowd.run(setting);
    assertEquals(0, run.lost());
    assertAtMost(run.receipts() * 5L / 4, run.count(Count.HANDSHAKES));
    assertAtMost(5_000, run.waited("fault", 0.99));
    assertAtMost(5_000, run.waited("after it", 0.99));
  }
}
