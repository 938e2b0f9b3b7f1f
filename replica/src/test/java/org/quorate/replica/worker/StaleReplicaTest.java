package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Request;

/** A replica says "not yet" only when a quorum has shown that it is up to date. */
class StaleReplicaTest {
  @Test
  void aReplicaThatIsCutOffDoesNotSayThatSheHasNotVoted(@TempDir Path folder) throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      Request her = Request.get("/members/7");
      assertEquals(404, board.ask(4, 1, her).status());
      board.cutOff.add(4);
      board.cast(board.ballots(7, 8), 1, 1);
      var answers = List.of(board.send(4, 1, her), board.send(4, 1, Request.get("/close")));
      answers.forEach(answer -> assertEquals(503, answer.join().status()));
      assertEquals(404, board.ask(4, 1, Request.get("/hints/7")).status());
      assertEquals(404, board.ask(1, 1, Request.get("/members/8")).status());
      board.cutOff.clear();
      assertEquals(200, board.ask(4, 1, her).status());
    }
  }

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
