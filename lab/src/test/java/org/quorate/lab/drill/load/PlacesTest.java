package org.quorate.lab.drill.load;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacesTest {
  @ParameterizedTest
  @CsvSource({"364, 60, 8, 10", "280, 72, 8, 10", "1, 60, 60, 60", "40, 3, 3, 3", "7, 8, 8, 8"})
  void eachGeneratorUsesFewServersAndAllServersGetTheSame(
      int shares, int servers, int fewest, int most) {
    SplittableRandom random = new SplittableRandom(1);
    int each = 10_000 * servers / shares;
    int[] members = new int[servers];
    for (int share = 1; share <= shares; share++) {
      Places places = new Places(share, shares, servers);
      Set<Integer> used = new HashSet<>();
      for (int i = 0; i < each; i++) {
        int server = (int) (places.draw(random) * servers);
        used.add(server);
        members[server]++;
      }
      assertTrue(used.size() >= fewest && used.size() <= most, "share " + share + " uses " + used);
    }
    for (int count : members) {
      assertEquals(10_000, count, 400);
    }
  }
}
