package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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
      var answers =
          List.of(
              board.send(4, 1, her),
              board.send(4, 1, Request.get("/close")),
              board.send(4, 1, Request.get("/extension")));
      answers.forEach(answer -> assertEquals(503, answer.join().status()));
      assertEquals(404, board.ask(4, 1, Request.get("/hints/7")).status());
      assertEquals(404, board.ask(1, 1, Request.get("/members/8")).status());
      board.cutOff.clear();
      assertEquals(200, board.ask(4, 1, her).status());
    }
  }
}
