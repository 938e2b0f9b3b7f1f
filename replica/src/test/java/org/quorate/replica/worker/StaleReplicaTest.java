package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Extension;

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

  @Test
  void aReplicaThatIsCutOffGivesItsExtensionButNotAsTheLatest(@TempDir Path folder)
      throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      Instant first = board.manifest.definition().closes().plusSeconds(100);
      Instant second = first.plusSeconds(100);
      extend(board, first);
      awaitLatest(board, 4, first);

      board.cutOff.add(4);
      extend(board, second);
      Response stale = board.ask(4, 1, Request.get("/extension"));
      assertEquals(203, stale.status());
      assertEquals(first, deadline(board, stale));

      board.cutOff.clear();
      awaitLatest(board, 4, second);
    }
  }

  private static void extend(TestBoard board, Instant later) {
    var parts =
        IntStream.rangeClosed(1, 4).mapToObj(j -> board.election.extension(j, later)).toList();
    board.ask(1, 1, Request.post("/extension", Extension.of(board.manifest, parts).encode()));
    awaitLatest(board, 1, later);
  }

  private static void awaitLatest(TestBoard board, int replica, Instant later) {
    TestBoard.eventually(
        "replica " + replica + " gives " + later + " as the latest",
        () -> {
          Response reply = board.ask(replica, 1, Request.get("/extension"));
          return reply.status() == 200 && deadline(board, reply).equals(later);
        });
  }

  private static Instant deadline(TestBoard board, Response reply) {
    return new BoardQuery(board.manifest, board.client).readExtension(reply);
  }
}
