package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.client.addresses.AddressBook;
import org.quorate.client.health.BoardClocks;
import org.quorate.client.reading.BoardQuery;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.entries.Close;
import org.quorate.protocol.entries.CloseSignature;
import org.quorate.tlog.TreeHead;

/** The election is open for a day from now. */
class DeadlineTest {
  private static final Duration LATE = Duration.ofHours(25);

  @TempDir Path folder;
  private final List<SetClock> clocks = Stream.generate(SetClock::new).limit(4).toList();

  private static final class SetClock implements InstantSource {
    volatile Duration ahead = Duration.ZERO;

    @Override
    public Instant instant() {
      return Instant.now().plus(ahead);
    }
  }

  private void start(TestBoard board) throws IOException {
    for (int replica = 1; replica <= 4; replica++) {
      board.start(replica, clocks.get(replica - 1).withZone(ZoneOffset.UTC));
    }
    board.awaitReady();
  }

  private static int post(TestBoard board, int replica, String path, byte[] body) {
    return board.ask(replica, 1, Request.post(path, body)).status();
  }

  private static boolean isClosed(TestBoard board) {
    return board.ask(1, 1, Request.get("/close")).status() == 200;
  }

  private static void signClose(TestBoard board, Instant deadline, int status, int... authorities)
      throws IOException {
    TreeHead head =
        new BoardQuery(board.manifest, board.client).highestHead(TestBoard.PATIENCE).head();
    for (int j : authorities) {
      var secrets = board.election.authorityKeys(j).secrets();
      byte[] body = CloseSignature.sign(board.manifest, j, secrets, deadline, head).encode();
      TestBoard.eventually(
          "it answers " + status, () -> post(board, 1, "/close/signatures", body) == status);
    }
  }

  /** Even with every authority's signature to hand, as if their clocks had all been wrong too. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void clocksThatAreWrongOneAtATimeCloseNothing(int version) throws Exception {
    try (TestBoard board = new TestBoard(folder, 1, election -> election.version(version))) {
      start(board);
      Instant closes = board.manifest.definition().closes();
      if (version == 2) {
        signClose(board, closes, 202, 1, 2, 3, 4, 5, 6, 7);
      }
      BoardClocks watcher =
          new BoardClocks(
              board.manifest.definition(),
              () -> new AddressBook(board.manifest.definition()),
              board.client::send);
      AtomicInteger asked = new AtomicInteger();
      board.lost =
          request -> {
            asked.addAndGet(request.path().startsWith(BoardClocks.PATH) ? 1 : 0);
            return false;
          };
      for (SetClock clock : clocks) {
        clock.ahead = LATE;
        asked.set(0);
        TestBoard.eventually(
            "the fast replica has polled the other three, eight times",
            () -> {
              watcher.poll(closes);
              return asked.get() >= 6 * 4;
            });
        clock.ahead = Duration.ZERO;
      }
      assertEquals(List.of(1L), board.cast(board.ballots(0, 1), 1, 1));
      assertFalse(isClosed(board));
      assertFalse(watcher.hasPassed(closes));

      clocks.subList(0, 3).forEach(clock -> clock.ahead = LATE);
      TestBoard.eventually("it closes", () -> isClosed(board));
    }
  }

  @Test
  void anExtensionAfterTheOldDeadlineReopensVotingAndOutdatesTheOldClose() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      BoardQuery query = new BoardQuery(board.manifest, board.client);
      Instant old = board.manifest.definition().closes();
      Instant later = old.plus(Duration.ofHours(2));
      clocks.forEach(clock -> clock.ahead = LATE);
      signClose(board, old, 202, 5, 6, 7);
      Request notABallot = Request.post("/ballots", spoiled(board.ballot(0)));
      TestBoard.eventually(
          "it takes no ballot past the deadline",
          () -> board.send(1, 1, notABallot).join().text().contains("the deadline has passed"));

      for (int j : List.of(1, 1, 2, 3, 4)) {
        assertFalse(query.provenDeadline(TestBoard.PATIENCE).isPresent());
        assertEquals(
            202,
            post(board, 1, "/extension/signatures", board.election.extension(j, later).encode()));
      }
      assertEquals(List.of(2L), board.cast(board.ballots(0, 1), 1, 1));
      assertEquals(later, query.readExtension(board.ask(1, 1, Request.get("/extension"))));
      signClose(board, old, 409, 4);
      assertEquals(409, post(board, 1, "/close", board.election.scheduledClose()));
      assertEquals(422, post(board, 1, "/close", new Close.Version1(null).encode(board.manifest)));
      assertEquals(
          422,
          post(
              board,
              1,
              "/extension/signatures",
              spoiled(board.election.extension(5, later).encode())));

      signClose(board, later, 202, 2, 4, 6, 7);
      assertFalse(isClosed(board));
      clocks.forEach(clock -> clock.ahead = LATE.plusHours(2));
      TestBoard.eventually("it closes", () -> isClosed(board));
      Close close = query.readClose(board.ask(1, 1, Request.get("/close"))).entry();
      assertEquals(later, ((Close.Scheduled) close).deadline());
    }
  }

  /** Clock polls are lost here, as they are while workers that have just started are not ready. */
  @Test
  void aBoardThatRestartsPastTheGraceTakesNoBallotBeforeItsFirstClockPoll() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      board.cast(board.ballots(0, 1), 1, 1);
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      clocks.forEach(clock -> clock.ahead = LATE);
      board.lost = request -> request.path().startsWith(BoardClocks.PATH);
      start(board);
      Response late = board.send(1, 1, Request.post("/ballots", board.ballot(1))).join();
      assertEquals(503, late.status());
      assertTrue(late.text().contains("deadline"), late.text());
    }
  }

  @Test
  void aWorkerWhoseClockAloneIsPastTheGraceStillTakesBallots() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      clocks.getFirst().ahead = LATE;
      start(board);
      board.stop(4);
      assertEquals(List.of(1L), board.cast(board.ballots(0, 1), 1, 1));
    }
  }

  @Test
  void aBareQuorumClosesThoughOneOfItCannotCallItsOwnAddresses() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      start(board);
      board.noLoopBack.add(1);
      board.stop(4);
      // By then no answer from before the stop counts.
      Thread.sleep(4000);
      assertEquals(200, board.ask(1, 1, Request.get("/health")).status());
      signClose(board, board.manifest.definition().closes(), 202, 1, 2, 3, 4);
      clocks.forEach(clock -> clock.ahead = LATE);
      TestBoard.eventually("it closes", () -> isClosed(board));
    }
  }

  private static byte[] spoiled(byte[] signed) {
    signed[signed.length - 20] ^= 1;
    return signed;
  }
}
