package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Health;
import org.quorate.net.Request;

/** A file of ballots is emptied or deleted. */
class LostFileTest {
  @TempDir Path folder;

  private static Health health(TestBoard board) {
    return Health.of(board.send(1, 1, Request.get("/health")).join());
  }

  /** Replica 1 then has its first bundle in one file, and nowhere else. */
  private static Path fillBundle(TestBoard board) throws IOException {
    board.cast(board.ballots(0, 255), 1, 1, 2, 3, 4);
    Path worker = board.data(1, 1).resolve("worker-1");
    board.stop(1, 1);
    board.start(1, 1, Clock.systemUTC());
    TestBoard.eventually("its batches go", () -> !Files.exists(worker.resolve("segment-000001")));
    return worker.resolve("record/tile/entries/000");
  }

  @Test
  void aWorkerThatStartsOnAnEmptyBundleIsNotHealthyUntilItIsWhole() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      Path bundle = fillBundle(board);
      byte[] whole = Files.readAllBytes(bundle);
      board.stop(1, 1);
      Files.write(bundle, new byte[0]);
      board.start(1, 1, Clock.systemUTC());
      board.awaitReady();
      assertArrayEquals(whole, Files.readAllBytes(bundle));
    }
  }

  @Test
  void aRunningWorkerIsNotHealthyWhileABundleIsGone() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      Path bundle = fillBundle(board);
      byte[] whole = Files.readAllBytes(bundle);
      board.awaitReady();
      board.lost = request -> request.path().matches("/peer/1/(entries|fetch).*");
      Files.delete(bundle);
      TestBoard.eventually("it says so", () -> health(board).state() == Health.State.DAMAGED);
      board.lost = _ -> false;
      board.awaitReady();
      assertArrayEquals(whole, Files.readAllBytes(bundle));
    }
  }

  @Test
  void filesThatAreDeletedUnderEveryRunningReplicaAreWrittenAgain() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = board.ballots(0, 30);
      List<Long> positions = board.cast(ballots, 1, 1, 2, 3, 4);
      List<Path> files = new ArrayList<>();
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        files.add(board.data(replica, 1).resolve("worker-1/segment-000001"));
        for (String name : List.of("chain", "journal", "stretches")) {
          files.add(board.data(replica, TestBoard.SEQUENCER).resolve("sequencer/" + name));
        }
      }
      for (Path file : files) {
        Files.delete(file);
      }
      TestBoard.eventually("they are back", () -> files.stream().allMatch(Files::exists));
      IntStream.rangeClosed(1, TestBoard.REPLICAS).forEach(board::stop);
      board.startAll().assertServes(1, 1, ballots, positions);
    }
  }
}
