package org.quorate.replica.node;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SizePollTest {
  @Test
  void aLiarsSmallSizeIsOutnumberedAndItsLargeOneIgnored() {
    for (long lie : new long[] {1, Long.MAX_VALUE}) {
      AtomicLong own = new AtomicLong(5);
      CompletableFuture<Long> poll = SizePoll.run(answers(5, lie, 9, 9), 3, own::get);
      assertFalse(poll.isDone());
      own.set(9);
      assertEquals(9, poll.join());
    }
    var lost = CompletableFuture.<Long>failedFuture(new IOException("refused"));
    var half = List.of(answers(5).getFirst(), answers(5).getFirst(), lost, lost);
    assertTrue(SizePoll.run(half, 3, () -> 5).isCompletedExceptionally());
  }

  private static List<CompletableFuture<Long>> answers(long... sizes) {
    return Arrays.stream(sizes).mapToObj(CompletableFuture::completedFuture).toList();
  }
}
