package org.quorate.boardclient.health;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.quorate.net.Health;
import org.quorate.net.Response;

class DiskSpaceTest {
  @Test
  void aDiskThatTheElectionWouldFillIsAWarningWhileItIsStillNearlyEmpty() {
    assertEquals(Health.READY, DiskSpace.judge(7_100_000_000L, 7_000_000_000L));
    Response health = DiskSpace.judge(6_000_000_000L, 7_000_000_000L).response();
    assertEquals(200, health.status());
    assertTrue(health.text().contains("6000 MB free, and the rest of the election may need 7100"));
  }
}
