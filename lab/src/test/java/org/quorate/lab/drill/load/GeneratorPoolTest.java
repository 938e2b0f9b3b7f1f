package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.quorate.lab.drill.Workloads;

class GeneratorPoolTest {
  @Test
  void thereAreAsManyAsTheVotersFilesNeed() {
    assertEquals(1, GeneratorPool.neededFor(Workloads.steady(60, 3000, ""), 20_000));
    assertEquals(1, GeneratorPool.neededFor(Workloads.steady(60, 100, "'voters': 'home'"), 20_000));
    assertEquals(
        17, GeneratorPool.neededFor(Workloads.steady(60, 3000, "'voters': 'home'"), 20_000));
    assertEquals(3, GeneratorPool.neededFor(Workloads.steady(5, 3000, "'voters': 'home'"), 20_000));
  }
}
