package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.quorate.replica.sequencer.Item;
import org.quorate.replica.worker.Admission.Candidate;
import org.quorate.replica.worker.Admission.Verdict;

/** Two threads on a quiet board, where the beat is always due. Each run lasts until it is ended. */
@Timeout(60)
class VerifyQueueTest {
  private record Started(int entries, CompletableFuture<Void> end) {}

  private final BlockingQueue<Started> runs = new LinkedBlockingQueue<>();
  private final AtomicInteger admitted = new AtomicInteger();
  private final BlockingQueue<Integer> batches = new LinkedBlockingQueue<>();

  private final BatchPace beat = new BatchPace(2);

  @AutoClose
  private final VerifyQueue queue =
      new VerifyQueue(
          2,
          this::judge,
          beat,
          (_, _) -> admitted.incrementAndGet(),
          () -> batches.add(admitted.getAndSet(0)));

  private List<Verdict> judge(List<Candidate> entries) {
    Started run = new Started(entries.size(), new CompletableFuture<>());
    runs.add(run);
    run.end().join();
    return Collections.nCopies(entries.size(), Verdict.ADMITTED);
  }

  private void post(int ballots) {
    for (int member = 0; member < ballots; member++) {
      var _ =
          queue.submitOwn(
              new Candidate(new byte[0], new Item(Item.Kind.BALLOT, member, new byte[32])));
    }
  }

  @Test
  void onlyOnABusyBoardIsAQueueBehind() throws InterruptedException {
    post(1);
    Started first = runs.take();
    long before = System.nanoTime();
    post(1);
    long later = System.nanoTime() + 1_000_000_000;
    assertFalse(queue.isBehind(later));
    beat.update(1, 1_000_000_000, 0, 0);
    beat.update(10_000, 2_000_000_000, 0, 0);
    assertFalse(queue.isBehind(before));
    assertTrue(queue.isBehind(later));
    first.end().complete(null);
    runs.take().end().complete(null);
    assertFalse(queue.isBehind(later));
  }

  @Test
  void aBacklogOfVotersGetsASecondThreadAndHoldsUpNoEarlierBatch() throws InterruptedException {
    post(1);
    Started first = runs.take();
    post(48);
    Started second = runs.take();
    assertEquals(48, second.entries());
    first.end().complete(null);
    assertEquals(1, batches.take());
    second.end().complete(null);
    assertEquals(48, batches.take());
  }

  @Test
  void aFewWhoComeDuringARunShareTheNext() throws InterruptedException {
    post(1);
    Started first = runs.take();
    post(5);
    first.end().complete(null);
    assertEquals(1, batches.take());
    runs.take().end().complete(null);
    assertEquals(5, batches.take());
  }
}
