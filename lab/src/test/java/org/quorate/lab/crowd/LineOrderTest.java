package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.lab.crowd.Runs.assertAtLeast;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A line that lasts, among members who have read for 6 to 18 s. All times are virtual. */
@Tag("simulator")
final class LineOrderTest {
  @Test
  void quickReadersKeepTheirPlacesInALineThatLasts() {
    CrowdFigures run = Crowd.run(justShort());
    assertEquals(0, run.lost());
    assertAtLeast(0.99, run.fairlyServed());
  }

  /** Slow servers, which have half their speed for six seconds. */
  private static Setting justShort() {
    Setting setting = Runs.small().arrive(50, 0.16 * Runs.small().capacity()).window("all", 30, 50);
    setting.reading = 12_000;
    setting.review = 500;
    return setting
        .at(0, crowd -> crowd.vary(machine -> machine.speed = 0.2))
        .at(20, crowd -> crowd.vary(machine -> machine.speed = 0.1))
        .at(26, crowd -> crowd.vary(machine -> machine.speed = 0.2));
  }
}
