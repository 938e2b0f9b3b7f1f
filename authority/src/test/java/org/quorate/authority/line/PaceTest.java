package org.quorate.authority.line;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.quorate.protocol.line.Beat;

final class PaceTest {
  /** B1503. */
  @Test
  void aThreadThatReadItsClockBeforeAPauseIsToldThatNothingMoves() {
    Pace pace = new Pace();
    pace.moved(10, 1_000);
    assertEquals(0, pace.movedIn(500, 6_000));
    assertEquals(Beat.NOT_MOVING, pace.quote(5, 1_001));
  }
}
