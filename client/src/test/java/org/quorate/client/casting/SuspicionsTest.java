package org.quorate.client.casting;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SuspicionsTest {
  @Test
  void aSealerThatKeepsAddingServersMovesHerOnceARound() {
    Suspicions suspicions = new Suspicions(7, 3);
    assertTrue(suspicions.mayMoveWithin(2));
    assertFalse(suspicions.mayMoveWithin(2));
    assertTrue(suspicions.mayMoveWithin(3));
    suspicions.newRound();
    assertTrue(suspicions.mayMoveWithin(2));
  }
}
