package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BisectionTest {
  @Test
  void findsEveryPatternOfBadItemsWithinItsBudget() {
    for (int count = 0; count <= 10; count++) {
      for (int bad = 0; bad < 1 << count; bad++) {
        boolean[] good = new boolean[count];
        for (int i = 0; i < count; i++) {
          good[i] = (bad >> i & 1) == 0;
        }
        AtomicInteger tests = new AtomicInteger();
        Bisection.Range test =
            (from, to) -> {
              tests.incrementAndGet();
              return IntStream.range(from, to).allMatch(i -> good[i]);
            };
        assertArrayEquals(good, Bisection.check(count, test));
        assertTrue(tests.get() <= (bad == 0 ? 1 : 2 * count - 1));
      }
    }
  }
}
