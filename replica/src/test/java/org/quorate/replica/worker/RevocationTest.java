package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.entries.Amendment.NONE;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.consensus.Digest;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.sequencer.Certificate;

/** The registrar's file alone cannot empty the roll. */
class RevocationTest {
  private static final int LIMIT = TestBoard.MEMBERS / 10;

  @TempDir Path folder;

  private static Request revoke(TestBoard board, int member) {
    return Request.post("/amendments", board.election.amendment(member, NONE));
  }

  private static void revokeFirst(TestBoard board, int members) {
    for (int member = 0; member < members; member++) {
      assertEquals(200, board.ask(1 + member % 4, 1, revoke(board, member)).status());
    }
  }

  @Test
  void aTenthOfTheRollCanBeRevokedAndNoMoreEvenAfterARestart() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1, e -> e.spares(2)).startAll()) {
      revokeFirst(board, LIMIT);
      board.stop(1);
      board.start(1, Clock.systemUTC());
      Response refusal = board.ask(1, 1, revoke(board, LIMIT));
      assertEquals(403, refusal.status());
      assertTrue(refusal.text().contains("at most 40 revocations"), refusal.text());
      assertEquals(200, board.ask(1, 1, revoke(board, 0)).status(), "a repeat gets its receipt");
      byte[] replacement = board.election.amendment(LIMIT, TestBoard.MEMBERS);
      assertEquals(200, board.ask(1, 1, Request.post("/amendments", replacement)).status());
    }
  }

  /** Each worker has room for the last two, and none sees what the others have acked. */
  @Test
  void revocationsThatRaceThroughSeveralWorkersStopAtTheLimit() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2, e -> e.spares(2)).startAll()) {
      revokeFirst(board, LIMIT - 2);
      Set<Digest> certified = ConcurrentHashMap.newKeySet();
      board.lost =
          request -> {
            boolean submits = request.path().equals(PeerProtocol.SUBMIT);
            if (submits) {
              certified.add(Certificate.decode(request.body()).digest());
            }
            return submits;
          };
      List<CompletableFuture<Response>> answers =
          IntStream.range(0, 4)
              .mapToObj(i -> board.insist(1, 1 + i % 2, revoke(board, 100 + i)))
              .toList();
      TestBoard.eventually("more than two are certified", () -> certified.size() > 2);
      board.lost = _ -> false;
      assertEquals(
          List.of(200, 200, 403, 403),
          answers.stream().map(answer -> answer.join().status()).sorted().toList());
    }
  }
}
