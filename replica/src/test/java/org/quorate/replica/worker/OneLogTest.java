package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.protocol.entries.Amendment.NONE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.closing.ClosingOrder;
import org.quorate.boardclient.orders.AmendmentGroup;
import org.quorate.boardclient.reading.BoardQuery;
import org.quorate.boardclient.reading.CredentialStates;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.encoding.Label;
import org.quorate.protocol.encoding.Sizes;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.roll.MemberMessage;
import org.quorate.protocol.scheme.BallotScheme;
import org.quorate.tlog.TreeHead;

/** The start of the log, the officer's order, and amendments, on a real board. */
class OneLogTest {
  @TempDir Path folder;

  private static TreeHead head(TestBoard board) throws IOException {
    return board
        .manifest
        .policy()
        .verify(board.ask(1, 1, Request.get("/checkpoint")).body())
        .head();
  }

  private static void restartEmpty(TestBoard board) throws IOException {
    for (int replica = 1; replica <= 4; replica++) {
      board.stop(replica);
      board.wipe(replica);
    }
    for (int replica = 1; replica <= 4; replica++) {
      board.start(replica, Clock.systemUTC());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBoardThatLostItsDisksGivesNoReceiptAndSaysWhatToRun(int version) throws Exception {
    try (TestBoard board = new TestBoard(folder, 1, e -> e.version(version)).startAll()) {
      List<byte[]> ballots = board.ballots(0, 3);
      board.cast(ballots, 1, 1);
      RestoreSteps steps = new RestoreSteps(board, 1, folder);
      Exception refusal =
          assertThrows(IllegalArgumentException.class, () -> steps.restoreWithNoCopy(1));
      assertTrue(refusal.getMessage().contains("knows a certified log"), refusal.getMessage());
      restartEmpty(board);
      Request again = Request.post("/ballots", ballots.get(2));
      TestBoard.eventually(
          "it names the command",
          () -> board.send(1, 1, again).join().text().contains("quorate replica restore"));
      // StartTest shows that joining replicas stay so, however long they run.
      for (int replica = 1; replica <= 4; replica++) {
        assertTrue(board.isJoining(replica));
        assertEquals(503, board.send(replica, 1, again).join().status());
      }
      assertTrue(board.send(1, 1, Request.get("/health")).join().text().startsWith("joining"));
    }
  }

  @Test
  void anOldOrderClosesNoSecondLogEvenIfOperatorsStartOne() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = board.ballots(0, 4);
      board.cast(ballots.subList(0, 2), 1, 1);
      Request order = Request.post("/close", board.election.officersClose(head(board)));
      assertEquals(200, board.ask(1, 1, order).status());
      restartEmpty(board);
      for (int replica = 1; replica <= 3; replica++) {
        assertTrue(board.isJoining(replica));
        board.beginSecondLog(replica);
      }
      assertEquals(List.of(1L), board.cast(ballots.subList(2, 3), 1, 1));
      assertEquals(409, board.ask(1, 1, order).status());
      board.cast(ballots.subList(3, 4), 1, 1);
      assertEquals(422, board.ask(1, 1, order).status());
      assertEquals(404, board.ask(1, 1, Request.get("/close")).status());
    }
  }

  @Test
  void anEarlyCloseNeedsTheMinimumTurnoutAndAFreshOrder() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1, e -> e.minimumTurnout(3)).startAll()) {
      var key = board.election.officerKeys().signing();
      ClosingOrder officer = new ClosingOrder(board.manifest, key, board.client);
      board.cast(board.ballots(0, 2), 1, 1);
      Request tooEarly = Request.post("/close", board.election.officersClose(head(board)));
      String refusal =
          assertThrows(IllegalStateException.class, () -> officer.post(TestBoard.PATIENCE))
              .getMessage();
      assertTrue(refusal.contains("an early close needs 3 ballots"), refusal);

      board.cast(board.ballots(2, 3), 1, 1);
      assertEquals(409, board.ask(1, 1, tooEarly).status());
      Close stale =
          Close.ordered(board.manifest, key, Instant.now().minus(Duration.ofHours(1)), head(board));
      assertEquals(
          409, board.ask(1, 1, Request.post("/close", stale.encode(board.manifest))).status());
      TestBoard.eventually("all have the head", () -> allHave(board, 4));
      assertEquals(4, officer.post(TestBoard.PATIENCE));
      assertEquals(4, officer.post(TestBoard.PATIENCE));
    }
  }

  private static boolean isLogged(BoardQuery board, byte[] amendment) throws IOException {
    var outcomes = new AmendmentGroup(board, List.of(amendment)).post(TestBoard.PATIENCE);
    return outcomes.getFirst().kind() == AmendmentGroup.Kind.LOGGED;
  }

  private static boolean allHave(TestBoard board, long size) {
    return IntStream.rangeClosed(1, 4)
        .mapToObj(replica -> board.ask(replica, 1, Request.get("/checkpoint")).body())
        .allMatch(note -> board.manifest.policy().verify(note).size() >= size);
  }

  /** No sealer serves a registrar's key, so she signs a copy of a spare's ballot. */
  private static byte[] asRegistrar(TestBoard board, int spare) throws IOException {
    int registrar = board.manifest.definition().registrarIndex(1);
    byte[] unsigned = BallotScheme.of(board.manifest).decode(board.ballot(spare)).unsigned();
    ByteBuffer.wrap(unsigned).putInt(Sizes.HEADER, registrar);
    var draft = new MemberMessage.Draft(board.keys(registrar, registrar + 1).getFirst(), unsigned);
    return MemberMessage.all(board.manifest, Label.BALLOT, List.of(draft)).getFirst();
  }

  @Test
  void amendmentsDecideWhoMayVoteAndOutlastARestart() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1, e -> e.spares(2)).startAll()) {
      int spare = TestBoard.MEMBERS;
      BoardQuery query = new BoardQuery(board.manifest, board.client);
      Request inactive = Request.post("/ballots", board.ballot(spare));
      assertTrue(board.send(1, 1, inactive).join().text().contains("not active"));
      assertEquals(
          422, board.ask(1, 1, Request.post("/ballots", asRegistrar(board, spare))).status());
      byte[] forged = board.election.amendment(0, spare);
      forged[forged.length - 20] ^= 1;
      assertEquals(422, board.ask(1, 1, Request.post("/amendments", forged)).status());

      board.cast(board.ballots(1, 2), 1, 1);
      assertFalse(isLogged(query, board.election.amendment(1, spare)));
      byte[] replacement = board.election.amendment(0, spare);
      assertTrue(isLogged(query, replacement));
      assertFalse(isLogged(query, board.election.amendment(NONE, spare)));

      board.stop(1);
      board.start(1, Clock.systemUTC());
      assertTrue(isLogged(query, replacement));
      Response revoked = board.ask(1, 1, Request.post("/ballots", board.ballot(0)));
      assertEquals(403, revoked.status());
      assertArrayEquals(replacement, Proven.decode(revoked.body()).entry());
      assertEquals(403, board.ask(1, 1, Request.get("/members/0")).status());
      assertEquals(3, board.position(board.ask(1, 1, inactive), inactive.body()));
      CredentialStates states = CredentialStates.ask(query, TestBoard.PATIENCE);
      assertEquals(
          "{1, 400} {0} {400}", states.voted() + " " + states.revoked() + " " + states.activated());

      // Alone, it cannot know that no spare has been activated since.
      IntStream.rangeClosed(2, 4).forEach(board::stop);
      assertEquals(503, board.send(1, 1, Request.get(CredentialStates.PATH)).join().status());
    }
  }
}
