package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.CastingLimits;

class GreeterTest {
  @Test
  void theMorePagesAreOpenTheLessOftenEachSaysHello() {
    assertEquals(CastingLimits.HOURS_GAP, Doorway.hoursGap(250));
    assertEquals(40_000, Doorway.hoursGap(1_000));
    assertEquals(CastingLimits.CROWDED_HOURS_GAP, Doorway.hoursGap(Integer.MAX_VALUE));
  }
}
