package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.KnownBug;
import org.quorate.net.Request;

/** A member's ballot reaches the board, and the answer never reaches her. */
class LostReceiptTest {
  @TempDir Path folder;

  @Test
  @KnownBug(id = "B134", failsWith = "the log holds a ballot whose receipt nobody has")
  void herBallotDoesNotCount() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      var _ = board.ask(1, 1, Request.post("/ballots", board.ballot(0)));
      assertEquals(
          404,
          board.ask(1, 1, Request.get("/members/0")).status(),
          "the log holds a ballot whose receipt nobody has");
    }
  }
}
