package org.quorate.organiser.registrar;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.BitSet;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.protocol.entries.Amendment;

class FreeSparesTest {
  private static int bandAt(int spare) {
    return spare / 100;
  }

  /** Otherwise a list would take spares from elsewhere than single changes do. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 1 << 20})
  void aListGetsTheSparesThatSingleChangesWould(long restore) {
    Random random = new Random(restore);
    BitSet free = new BitSet();
    random.ints(400, 0, 300).forEach(free::set);
    FreeSpares forList = new FreeSpares(free, FreeSparesTest::bandAt, restore);
    while (!free.isEmpty()) {
      int band = random.nextInt(3);
      assertEquals(
          free.stream().map(FreeSparesTest::bandAt).anyMatch(one -> one == band),
          forList.hasOneOf(band));
      int spare = forList.take(band);
      assertEquals(new FreeSpares(free, FreeSparesTest::bandAt, restore).take(band), spare);
      if (spare != Amendment.NONE) {
        assertEquals(band, bandAt(spare));
        free.clear(spare);
      }
    }
  }

  /** B1700. */
  @ParameterizedTest
  @ValueSource(longs = {0, 7})
  void aListLooksAtEachSpareOnce(long restore) {
    BitSet free = new BitSet();
    free.set(0, 84_000);
    AtomicInteger looks = new AtomicInteger();
    FreeSpares spares =
        new FreeSpares(
            free,
            spare -> {
              looks.incrementAndGet();
              return spare / 42_000;
            },
            restore);
    for (int i = 0; i < 40_000; i++) {
      free.clear(spares.take(1));
    }
    assertEquals(44_000, free.cardinality());
    assertEquals(84_000, looks.get());
  }
}
