package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PeerReadsTest {
  /** B1502. */
  @Test
  void aReplicaThatFillsItsQueueHoldsAnotherUpByTwoReadsAtMost() throws Exception {
    CompletableFuture<Integer> disk = new CompletableFuture<>();
    AtomicInteger done = new AtomicInteger();
    try (PeerReads reads = new PeerReads(1, 4)) {
      var flood =
          IntStream.range(0, 2000)
              .mapToObj(_ -> reads.run(1, () -> done.addAndGet(disk.join())))
              .toList();
      var honest = reads.run(2, done::get);
      disk.complete(1);
      assertTrue(flood.getLast().isCompletedExceptionally(), "its queue has no bound");
      assertTrue(honest.get() <= 2, honest.get() + " reads came first");
    }
  }
}
