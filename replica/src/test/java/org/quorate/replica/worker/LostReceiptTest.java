package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.Receipt;

/** A member's ballot reaches the board, and the answer never reaches her. */
class LostReceiptTest {
  @TempDir Path folder;

  @Test
  void aQuorumHasSignedHerReceiptAndSheCanFetchIt() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      byte[] ballot = board.ballot(0);
      var _ = board.ask(1, 1, Request.post("/ballots", ballot));
      board.stop(1);
      for (int replica = 2; replica <= 4; replica++) {
        // She has only her code, and so her place in the roll.
        Response reply = board.ask(replica, 1, Request.get("/members/0"));
        Proven found = Proven.decode(reply.body());
        assertArrayEquals(ballot, found.entry());
        assertEquals(1, Receipt.verify(found.proof(), ballot, board.manifest.policy()).index());
      }
    }
  }
}
