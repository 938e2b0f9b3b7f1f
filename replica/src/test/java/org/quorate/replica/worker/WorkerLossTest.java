package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Request;

/** Workers are switched off, and every ballot with a receipt can still be read. */
class WorkerLossTest {
  private static final int[] ALL = {1, 2, 3, 4};
  private static final int ADDED = 2;

  @TempDir Path folder;

  /**
   * Half go through each worker. Nothing is fetched, so only the copies made before an ack count.
   */
  private static List<Long> castWithNoTimeToFetch(TestBoard board, List<byte[]> ballots) {
    board.lost = request -> request.path().equals(PeerProtocol.FETCH);
    int half = ballots.size() / 2;
    List<Long> positions = new ArrayList<>(board.cast(ballots.subList(0, half), 1, ALL));
    positions.addAll(board.cast(ballots.subList(half, ballots.size()), 2, ALL));
    return positions;
  }

  @Test
  void everyAddedWorkerGoesJustAfterItsLastReceipt() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAllWithAddedWorkers()) {
      List<byte[]> ballots = board.ballots(0, 40);
      List<Long> positions = castWithNoTimeToFetch(board, ballots);
      IntStream.of(ALL).forEach(replica -> board.stop(replica, ADDED));
      board.lost = _ -> false;
      board.assertServes(1, 1, ballots, positions);
    }
  }

  @Test
  void theSameWorkerOfEachReplicaGoesJustAfterItsLastReceipt() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      List<byte[]> ballots = board.ballots(0, 40);
      List<Long> positions = castWithNoTimeToFetch(board, ballots);
      IntStream.of(ALL).forEach(replica -> board.stop(replica, 2));
      board.lost = _ -> false;
      board.assertServes(1, 1, ballots, positions);
    }
  }

  @Test
  void aWipedReplicaWhoseAddedWorkerIsOffIsHealthyOnlyWithEveryBallot() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAllWithAddedWorkers()) {
      List<byte[]> ballots = board.ballots(0, 20);
      List<Long> positions = board.cast(ballots, ADDED, ALL);
      board.stop(1);
      board.wipe(1);
      board.start(1, Clock.systemUTC());
      board.awaitReady();
      IntStream.of(2, 3, 4).forEach(board::stop);
      board.assertServes(1, 1, ballots, positions);
    }
  }

  @Test
  void replicasAreWipedInTurnWhileTheirAddedWorkersAreOff() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAllWithAddedWorkers()) {
      List<byte[]> ballots = board.ballots(0, 20);
      List<Long> positions = board.cast(ballots, ADDED, ALL);
      for (int replica : ALL) {
        board.stop(replica);
        board.wipe(replica);
        board.start(replica, Clock.systemUTC());
        board.awaitReady();
      }
      board.assertServes(1, 1, ballots, positions);
    }
  }

  @Test
  void anyOneWorkerOfEachReplicaHidesNothingOfAClosedLog() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      List<byte[]> ballots = board.ballots(0, 280);
      List<Long> positions = board.cast(ballots, 1, ALL);
      Request close = Request.post("/close", board.election.officersClose());
      assertEquals(200, board.ask(1, 1, close).status());
      // A restart ends each segment, which is then deleted.
      IntStream.of(ALL).forEach(board::stop);
      board.startAll();
      for (int replica : ALL) {
        for (int worker = 1; worker <= 2; worker++) {
          Path first = board.data(replica, worker).resolve("worker-" + worker + "/segment-000001");
          TestBoard.eventually("the first segment goes", () -> !Files.exists(first));
        }
      }
      for (int[] down : new int[][] {{2, 1, 2, 1}, {1, 2, 1, 2}}) {
        board.awaitReady();
        IntStream.of(ALL).forEach(replica -> board.stop(replica, down[replica - 1]));
        for (int replica : ALL) {
          board.assertServes(replica, 3 - down[replica - 1], ballots, positions);
        }
        for (int replica : ALL) {
          board.start(replica, down[replica - 1], Clock.systemUTC());
        }
      }
    }
  }
}
