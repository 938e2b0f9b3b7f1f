package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Request;

/** The election is open for a day from now. */
class ClocksSetRightTest {
  @TempDir Path folder;

  private volatile Duration ahead = Duration.ZERO;

  @Test
  void votingGoesOnOnceAQuorumOfFastClocksIsSetRight() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      InstantSource clock = () -> Instant.now().plus(ahead);
      for (int replica = 1; replica <= 4; replica++) {
        board.start(replica, clock.withZone(ZoneOffset.UTC));
      }
      board.awaitReady();
      byte[] spoiled = board.ballot(0);
      spoiled[spoiled.length - 20] ^= 1;
      ahead = Duration.ofHours(25);
      for (int r = 1; r <= 4; r++) {
        int replica = r;
        TestBoard.eventually(
            "it takes no ballot past the deadline",
            () ->
                board
                    .send(replica, 1, Request.post("/ballots", spoiled))
                    .join()
                    .text()
                    .contains("the deadline has passed"));
      }
      ahead = Duration.ZERO;
      assertEquals(4, board.cast(board.ballots(0, 4), 1, 1, 2, 3, 4).size());
    }
  }
}
