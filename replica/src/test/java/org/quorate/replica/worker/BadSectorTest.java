package org.quorate.replica.worker;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.reading.HeadFile;

/** A small file that the device cannot read stops nothing. */
@EnabledOnOs(OS.LINUX)
class BadSectorTest {
  /** It opens like any file, and reading its first page fails with "Input/output error". */
  private static final Path UNREADABLE = Path.of("/proc/self/mem");

  @TempDir Path folder;

  @Test
  void aRunningWorkerWritesItsHeadAgain() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      Path head = board.data(1, 1).resolve("worker-1/head");
      Files.move(Files.createSymbolicLink(folder.resolve("bad"), UNREADABLE), head, ATOMIC_MOVE);
      TestBoard.eventually("it is replaced", () -> !Files.isSymbolicLink(head));
      board.stop(1);
      var saved = new HeadFile(head.getParent(), "head", board.manifest.policy()).highest();
      assertEquals(2, saved.orElseThrow().size());
    }
  }

  @Test
  void aWorkerMovesAnOrderThatCannotBeWrittenInPlace() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      Path order = board.data(1, 1).resolve("worker-1/order");
      byte[] whole = Files.readAllBytes(order);
      Files.move(Files.createSymbolicLink(folder.resolve("bad"), UNREADABLE), order, ATOMIC_MOVE);
      TestBoard.eventually(
          "it is replaced",
          () -> !board.fatal.isEmpty() || order.toFile().length() == whole.length);
      assertEquals(List.of(), board.fatal);
      assertArrayEquals(whole, Files.readAllBytes(order));
    }
  }

  @Test
  void aReplicaStartsAndTakesBallots() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      Path sequencer = board.data(1, TestBoard.SEQUENCER);
      Path worker = board.data(1, 1);
      for (Path file :
          List.of(
              worker.resolve("worker-1/head"),
              worker.resolve("owner"),
              worker.resolve("notices"),
              sequencer.resolve("sequencer/stamp"))) {
        board.stop(1);
        Files.delete(file);
        Files.createSymbolicLink(file, UNREADABLE);
        board.start(1, Clock.systemUTC());
        board.awaitReady();
      }
      assertEquals(List.of(2L), board.cast(board.ballots(1, 2), 1, 1));
    }
  }
}
