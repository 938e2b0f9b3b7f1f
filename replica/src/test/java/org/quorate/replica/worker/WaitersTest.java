package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Metrics;

class WaitersTest {
  @Test
  void aFollowerRestsOnlyUntilARequestWaits(@TempDir Path folder)
      throws IOException, InterruptedException {
    try (TestBoard board = new TestBoard(folder, 1);
        LogIndex log = new LogIndex(board.manifest)) {
      Waiters waiters = new Waiters(log, new Metrics());
      Thread follower = rest(waiters);
      TestBoard.eventually("it rests", () -> follower.getState() == Thread.State.TIMED_WAITING);
      assertFalse(waiters.await(() -> 5).isDone());
      assertTrue(follower.join(TestBoard.PATIENCE));
      assertTrue(rest(waiters).join(TestBoard.PATIENCE), "the request still waits");
    }
  }

  private static Thread rest(Waiters waiters) {
    return Thread.startVirtualThread(
        () -> {
          try {
            waiters.awaitAny(Duration.ofHours(1));
          } catch (InterruptedException e) {
            throw new AssertionError(e);
          }
        });
  }
}
