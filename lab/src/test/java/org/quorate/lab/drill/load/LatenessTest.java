package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;

class LatenessTest {

  @Test
  void aStallShowsInEverySecondThatItLasted() {
    Lateness lateness = new Lateness();
    lateness.note(100_000, 107);
    lateness.note(1_500_000, 3_200);
    lateness.note(3_100_000, 3_201);
    lateness.note(5_000_000, 5_004);
    assertEquals(List.of(7, 500, 1500, 1700, 0, 4), lateness.bySecond());
  }
}
