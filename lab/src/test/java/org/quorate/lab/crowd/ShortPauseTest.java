package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;
import org.quorate.lab.crowd.Counts.Count;

/** In version 2, an authority that is slow or paused for a few seconds has not failed. */
@Tag("simulator")
final class ShortPauseTest {
  @Test
  void aPauseOfThreeSecondsPutsNoSlotOnStandby() {
    Setting setting = Runs.small().arrive(10, 100);
    setting.reading = 0;
    setting.at(3, crowd -> crowd.harm(7, machine -> machine.pauses++));
    setting.at(6, crowd -> crowd.harm(7, machine -> machine.pauses--));
    CrowdFigures run = Runs.run(2, setting);
    assertEquals(run.members(), run.receipts());
    assertEquals(0, run.count(Count.ABSENT_SLOTS), "standby slots");
  }

  @Test
  @KnownBug(id = "B15", failsWith = "standby slots")
  void anAuthorityThatStaysSlowerThanTheLineGoesOnNoStandby() {
    Setting setting = Runs.small().arrive(8, Runs.small().capacity() / 2);
    setting.reading = 0;
    CrowdFigures run =
        Runs.run(2, setting.at(0, crowd -> crowd.harm(7, machine -> machine.speed = 0.1)));
    assertEquals(run.members(), run.receipts());
    assertEquals(0, run.count(Count.ABSENT_SLOTS), "standby slots");
  }
}
