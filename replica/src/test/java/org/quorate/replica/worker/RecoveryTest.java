package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.NotCast;
import org.quorate.boardclient.reading.Proven;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Merkle;

class RecoveryTest {
  private static final Clock NOW = Clock.systemUTC();
  private static final Clock AFTER_CLOSE = Clock.offset(NOW, Duration.ofDays(2));

  @TempDir Path folder;

  private static void assertServes(
      TestBoard board, int replica, int worker, List<byte[]> ballots, List<Long> positions) {
    Request bundle = Request.get("/tile/entries/000.p/" + (ballots.size() + 1));
    TestBoard.eventually(
        "it serves the bundle", () -> board.ask(replica, worker, bundle).status() == 200);
    List<byte[]> entries =
        EntryBundle.decode(board.ask(replica, worker, bundle).body(), ballots.size() + 1);
    IntStream.range(0, ballots.size())
        .forEach(i -> assertArrayEquals(ballots.get(i), entries.get(positions.get(i).intValue())));
  }

  @Test
  void aWipedReplicaComesToHoldEveryBallotAgain() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = board.ballots(0, 60);
      List<Long> positions = board.cast(ballots, 1, 1, 2, 3, 4);
      board.stop(2);
      board.wipe(2);
      board.start(2, NOW);
      board.awaitReady();
      long bytes = ballots.stream().mapToLong(ballot -> ballot.length).sum();
      Path segment = board.data(2, 1).resolve("worker-1/segment-000001");
      assertTrue(segment.toFile().length() > bytes, "healthy before it had stored every ballot");
      IntStream.of(1, 3, 4).forEach(board::stop);
      assertServes(board, 2, 1, ballots, positions);
    }
  }

  @Test
  void receiptsOutliveARestartOfAllWithOneDiskDamaged() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = board.ballots(0, 40);
      List<Long> positions = board.cast(ballots, 1, 1, 2, 3, 4);
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      Path segment = board.data(1, 1).resolve("worker-1/segment-000001");
      byte[] bytes = Files.readAllBytes(segment);
      bytes[100] ^= 1;
      Files.write(segment, Arrays.copyOf(bytes, bytes.length - 7));
      board.startAll();
      assertServes(board, 1, 1, ballots, positions);
      assertEquals(positions, board.cast(ballots, 1, 4, 1));
      assertEquals(List.of(41L), board.cast(board.ballots(40, 41), 1, 1));
    }
  }

  @Test
  void aDeadWorkerInEveryReplicaCostsNoBallot() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      List<byte[]> ballots = board.ballots(0, 60);
      List<Long> before = board.cast(ballots.subList(0, 30), 1, 1, 2, 3, 4);
      assertServes(board, 3, 2, ballots.subList(0, 30), before);
      board.stop(1, 1);
      board.stop(2, 1);
      board.stop(3, 2);
      board.stop(4, 2);
      List<Long> all = board.cast(ballots, 2, 1, 2);
      assertEquals(before, all.subList(0, 30));
      assertServes(board, 1, 2, ballots, all);
      assertServes(board, 4, 1, ballots, all);
    }
  }

  @Test
  void aVersion1BoardClosesByAQuorumOfClocksAndNotBefore() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1, election -> election.version(1))) {
      board.start(1, AFTER_CLOSE);
      board.start(2, AFTER_CLOSE);
      board.start(3, NOW);
      board.start(4, NOW);
      List<byte[]> ballots = board.ballots(0, 20);
      List<Long> positions = board.cast(ballots, 1, 1, 2, 3, 4);
      assertEquals(404, board.ask(1, 1, Request.get("/close")).status());
      assertEquals(404, board.ask(4, 1, Request.get(NotCast.PATH + 20)).status());

      board.stop(3, 1);
      board.start(3, 1, AFTER_CLOSE);
      TestBoard.eventually(
          "it closes", () -> board.ask(4, 1, Request.get("/close")).status() == 200);
      Response late = board.ask(4, 1, Request.post("/ballots", board.ballot(20)));
      assertEquals(410, late.status());
      Proven close = Proven.decode(late.body());
      assertArrayEquals(board.election.scheduledClose(), close.entry());
      assertEquals(21, close.verify(board.manifest.policy()).index());
      byte[] word = board.ask(4, 1, Request.get(NotCast.PATH + 20)).body();
      assertTrue(
          board
              .manifest
              .policy()
              .isStated(4, NotCast.statement(Merkle.leaf(close.entry()), 20), word));
      assertEquals(404, board.ask(4, 1, Request.get(NotCast.PATH + 19)).status());
      assertEquals(positions, board.cast(ballots, 1, 4));
    }
  }

  @Test
  void anotherReplicasFolderIsRefused() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      board.start(1, 1, NOW);
      board.stop(1, 1);
      Files.move(board.data(1, 1), board.data(2, 1));
      assertTrue(
          assertThrows(IOException.class, () -> board.start(2, 1, NOW))
              .getMessage()
              .contains("another election or replica"));
    }
  }
}
