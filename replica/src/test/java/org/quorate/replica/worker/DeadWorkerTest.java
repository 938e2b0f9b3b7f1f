package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker stays down, and its sibling deletes old batches all the same. */
class DeadWorkerTest {
  /** Worker 2 alone owns the first bundle in replica 3, and worker 1 in replica 4. */
  private static final int REPLICA = 3;

  private static final int LIVE = 1;
  private static final int DEAD = 2;

  @TempDir Path folder;

  private static Path file(TestBoard board, int worker, String name) {
    return board.data(REPLICA, worker).resolve("worker-" + worker).resolve(name);
  }

  private static Path firstBundle(TestBoard board, int worker) {
    return file(board, worker, "record/tile/entries/000");
  }

  /** A restart ends a segment. */
  private static void awaitFirstSegmentGone(TestBoard board) throws IOException {
    board.stop(REPLICA, LIVE);
    board.start(REPLICA, LIVE, Clock.systemUTC());
    TestBoard.eventually(
        "the first segment goes", () -> !Files.exists(file(board, LIVE, "segment-000001")));
  }

  @Test
  void whileAQuorumHoldsItsBundlesItsSiblingStoresNothingForIt() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      board.stop(REPLICA, DEAD);
      List<byte[]> ballots = board.ballots(0, 280);
      List<Long> positions = board.cast(ballots, LIVE, REPLICA);
      awaitFirstSegmentGone(board);
      assertFalse(Files.exists(firstBundle(board, LIVE)));
      board.assertServes(REPLICA, LIVE, ballots, positions);
    }
  }

  @Test
  void withAReplicaDownTooItsSiblingStandsInAndMakesRoomAtItsNextStart() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      board.stop(REPLICA, DEAD);
      board.stop(4);
      List<byte[]> ballots = board.ballots(0, 280);
      List<Long> positions = board.cast(ballots, LIVE, REPLICA);
      awaitFirstSegmentGone(board);
      assertTrue(Files.exists(firstBundle(board, LIVE)), "the replica's only copy is gone");

      // No other replica is there to help the worker that returns.
      board.lost = request -> request.path().startsWith("/peer/1/bundles/");
      IntStream.of(1, 2).forEach(other -> List.of(1, 2).forEach(one -> board.stop(other, one)));
      board.start(REPLICA, DEAD, Clock.systemUTC());
      TestBoard.eventually("the owner has it", () -> Files.exists(firstBundle(board, DEAD)));
      board.assertServes(REPLICA, DEAD, ballots, positions);

      board.stop(REPLICA, LIVE);
      assertTrue(Files.exists(firstBundle(board, LIVE)));
      board.lost = _ -> false;
      board.start(REPLICA, LIVE, Clock.systemUTC());
      assertFalse(Files.exists(firstBundle(board, LIVE)));
    }
  }

  @Test
  void aStandInIsDeletedOnceAQuorumHoldsItsBundle() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      board.stop(REPLICA, DEAD);
      board.stop(4);
      board.cast(board.ballots(0, 280), LIVE, REPLICA);
      TestBoard.eventually("it stands in", () -> Files.exists(firstBundle(board, LIVE)));
      board.start(4, Clock.systemUTC());
      TestBoard.eventually("it is deleted", () -> !Files.exists(firstBundle(board, LIVE)));
    }
  }

  /**
   * A full disk takes no write, so the room must come before the worker follows the log. Its
   * sequencer is down, to hold it at that point.
   */
  @Test
  void aStartingWorkerFreesAsMuchAsItsBatchesTakeBeforeItNeedsRoom() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      board.cast(board.ballots(0, 280), LIVE, REPLICA);
      TestBoard.eventually("the owner has it", () -> Files.exists(firstBundle(board, DEAD)));
      Path data = board.data(REPLICA, LIVE);
      long batches = bytesIn(data, "segment-");
      TestBoard.eventually("it has a reserve", () -> bytesIn(data, DiskReserve.NAME) >= batches);
      board.stop(REPLICA, LIVE);
      board.stop(REPLICA, TestBoard.SEQUENCER);
      long before = bytesIn(data, "");
      board.start(REPLICA, LIVE, Clock.systemUTC());
      long freed = before - bytesIn(data, "");
      assertTrue(freed > batches * 0.99, "it has freed " + freed + " bytes of " + batches);
    }
  }

  private static long bytesIn(Path data, String prefix) {
    try (var files = Files.walk(data)) {
      return files
          .map(Path::toFile)
          .filter(file -> file.getName().startsWith(prefix))
          .mapToLong(File::length)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
