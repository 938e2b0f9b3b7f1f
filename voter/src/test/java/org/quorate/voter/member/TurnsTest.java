package org.quorate.voter.member;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TurnsTest {
  /** Otherwise three that are down could have six turns in a row, each at her longest gap. */
  @Test
  void anySevenTurnsInARowReachAllSeven() {
    for (int seed = 0; seed < 100; seed++) {
      Turns turns = new Turns(7, new Random(seed));
      turns.putLast(List.of(2, 5));
      turns.putFirst(3);
      List<Integer> asked = new ArrayList<>();
      for (int turn = 0; turn < 30; turn++) {
        asked.add(turns.next(number -> true));
      }
      for (int from = 0; from + 7 <= asked.size(); from++) {
        assertEquals(Set.of(1, 2, 3, 4, 5, 6, 7), Set.copyOf(asked.subList(from, from + 7)));
      }
    }
  }
}
