package org.quorate.base;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatcherTest {
  private static final Duration FOREVER = Duration.ofDays(1);

  private static List<Integer> batchSizes(List<Integer> inputs) {
    return inputs.stream().map(_ -> inputs.size()).toList();
  }

  @Test
  void aLoneItemRunsAtOnceAndLaterOnesGatherUntilABatchIsFull() {
    try (var batcher = new Batcher<>("test", 2, 5, 100, FOREVER, BatcherTest::batchSizes)) {
      assertEquals(1, batcher.submit(0).join());
      IntStream.range(0, 20)
          .mapToObj(batcher::submit)
          .toList()
          .forEach(size -> assertEquals(5, size.join()));
    }
  }

  @Test
  void aFullQueueRefusesAndClosingFinishesWhatWasAccepted() {
    var batcher = new Batcher<>("test", 1, 10, 3, FOREVER, BatcherTest::batchSizes);
    assertEquals(1, batcher.submit(0).join());
    List<CompletableFuture<Integer>> accepted =
        IntStream.range(0, 3).mapToObj(batcher::submit).toList();
    assertInstanceOf(Overloaded.class, batcher.submit(4).exceptionNow());
    batcher.close();
    accepted.forEach(size -> assertEquals(3, size.join()));
  }

  @Test
  void gatheringShrinksOnlyWhenTheMachineIsKnownToBeIdle() {
    assertEquals(0.25, Headroom.partAt(0.3));
    assertEquals(0.625, Headroom.partAt(0.725), 1e-9);
    assertEquals(1, Headroom.partAt(0.95));
    assertEquals(1, Headroom.partAt(-1));
    assertEquals(1, Headroom.partAt(Double.NaN));
  }

  @Test
  void aFailedBatchDoesNotStopTheNext() {
    try (var batcher =
        new Batcher<Integer, Integer>(
            "test", 1, 1, 10, Duration.ZERO, inputs -> List.of(12 / inputs.getFirst()))) {
      assertThrows(CompletionException.class, batcher.submit(0)::join);
      assertEquals(4, batcher.submit(3).join());
    }
  }
}
