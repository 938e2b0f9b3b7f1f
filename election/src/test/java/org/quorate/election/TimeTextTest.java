package org.quorate.election;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

class TimeTextTest {
  private static final Instant NOON = Instant.parse("2030-01-07T12:00:00Z");

  @Test
  void aTimeInUtcIsGivenOnce() {
    assertEquals("Mon 7 Jan 2030 12:00:00 UTC", Zones.text(NOON, ZoneId.of("UTC")));
  }

  @Test
  void anotherZoneIsNamedEvenWhenItsClocksAgreeWithUtc() {
    assertEquals(
        "Mon 7 Jan 2030 12:00:00 Europe/London = Mon 7 Jan 2030 12:00:00 UTC",
        Zones.text(NOON, ZoneId.of("Europe/London")));
  }
}
