package org.quorate.client.posting;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BoardLinksTest {
  @Test
  void anAuthoritysSealersSpreadEvenlyOverTheCells() {
    int[] sealers = new int[9];
    IntStream.range(112, 168).forEach(sealer -> sealers[(int) (BoardLinks.seatOf(sealer) * 9)]++);
    IntStream.of(sealers).forEach(count -> assertEquals(56 / 9.0, count, 1.3));
  }

  @Test
  void asManyCellsAsWorkersUseEveryWorkerOfEveryReplica() {
    for (int replicas : new int[] {4, 7, 10}) {
      for (int workers = 1; workers <= 24; workers++) {
        int count = workers;
        assertEquals(
            workers,
            IntStream.range(0, workers)
                .map(cell -> BoardLinks.place(cell, 2, replicas, count) % count)
                .distinct()
                .count(),
            replicas + " replicas of " + workers);
      }
    }
  }
}
