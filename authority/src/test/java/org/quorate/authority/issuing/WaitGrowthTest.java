package org.quorate.authority.issuing;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class WaitGrowthTest {
  @Test
  void aCrowdOfThreeTimesCapacityShowsAndAStandstillIsForgotten() {
    WaitGrowth growth = new WaitGrowth();
    int last = 0;
    for (long now = 0; now <= 60_000; now += 50) {
      last = growth.with(now * 2 / 3, now);
    }
    assertEquals(666, last);
    assertEquals(0, growth.with(-1, 61_000));
    assertEquals(0, growth.with(90_000, 62_000));
  }
}
