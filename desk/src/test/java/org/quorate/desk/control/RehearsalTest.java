package org.quorate.desk.control;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RehearsalTest {
  /** B2683. */
  @Test
  void theUncountedMembersGrowWithTheRateAndAreBounded() {
    assertEquals(10, Rehearsal.earlyMembers(3, 1));
    assertEquals(600, Rehearsal.earlyMembers(120, 5));
    assertEquals(1200, Rehearsal.earlyMembers(120, Rehearsal.LONGEST_SECONDS));
  }
}
