package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BundleOwnersTest {
  private static final int FAULTS = 3;

  @Test
  void moreThanFReplicasOrAllThatCanKeepEachBundleAtTwoWorkers() {
    Random random = new Random(1);
    for (int board = 0; board < 50; board++) {
      List<Integer> keepers = random.ints(10, 1, 2 + board % 5).boxed().toList();
      BundleOwners owners = new BundleOwners(keepers, FAULTS);
      long several = keepers.stream().filter(count -> count > 1).count();
      for (long bundle : random.longs(200, 0, 1 << 20).toArray()) {
        assertEquals(
            Math.min(several, FAULTS + 1),
            IntStream.rangeClosed(1, 10)
                .filter(r -> Set.copyOf(owners.in(r, bundle)).size() == 2)
                .count());
      }
    }
  }

  @Test
  void everyWorkerKeepsAnEvenShareAndWhatItKeptBefore() {
    BundleOwners owners = new BundleOwners(Collections.nCopies(10, 4), FAULTS);
    int[] kept = new int[4];
    for (int bundle = 0; bundle < 640; bundle++) {
      assertEquals((bundle + 3) % 4, owners.in(3, bundle).getFirst());
      owners.in(3, bundle).forEach(worker -> kept[worker]++);
    }
    assertArrayEquals(new int[] {224, 224, 224, 224}, kept);
  }
}
