package org.quorate.board;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.wire.Request;

class BitRotTest {
  @TempDir Path folder;

  static void flip(Path file, double where) throws IOException {
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      long at = (long) (bytes.length() * where);
      bytes.seek(at);
      int value = bytes.read();
      bytes.seek(at);
      bytes.write(value ^ 4);
    }
  }

  private static Path chain(TestBoard board, int replica) {
    return board.data(replica, TestBoard.SEQUENCER).resolve("sequencer/chain");
  }

  /** Casts one at a time, so that each ballot has a block of its own. */
  private static List<Long> castInTurn(TestBoard board, List<byte[]> ballots) {
    return ballots.stream().map(ballot -> board.cast(List.of(ballot), 1, 1).getFirst()).toList();
  }

  /** A journal that has just been compacted holds no committed block. */
  private static void stopAndEmptyJournals(TestBoard board) throws IOException {
    for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
      board.stop(replica);
      Files.delete(chain(board, replica).resolveSibling("journal"));
    }
  }

  private static void assertAllHold(TestBoard board, int ballots) {
    for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
      byte[] head = board.ask(replica, 1, Request.get("/checkpoint")).body();
      assertEquals(ballots + 1, board.manifest.policy().verify(head).size());
    }
  }

  @Test
  void oneFlippedBitInEveryChainLosesNoBallot() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = board.ballots(0, 24);
      List<Long> positions = castInTurn(board, ballots);
      stopAndEmptyJournals(board);
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        flip(chain(board, replica), replica / 5.0);
      }

      board.startAll();
      assertAllHold(board, 24);
      assertEquals(positions, board.cast(ballots, 1, 4, 3, 2, 1));
      assertEquals(List.of(25L), board.cast(board.ballots(24, 25), 1, 1));
    }
  }

  @Test
  void chainsDamagedAtOnePlaceWhileRunningAreRepairedBeforeARestart() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castInTurn(board, board.ballots(0, 8));
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        Path chain = chain(board, replica);
        Object before = fileKey(chain);
        flip(chain, 0.5);
        TestBoard.eventually("it is written again", () -> !fileKey(chain).equals(before));
      }
      stopAndEmptyJournals(board);
      assertAllHold(board.startAll(), 8);
    }
  }

  private static Object fileKey(Path file) {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void noReplicaIsReadyOnAShorterLogThanItOnceHad() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castInTurn(board, board.ballots(0, 8));
      stopAndEmptyJournals(board);
      byte[] whole = Files.readAllBytes(chain(board, 4));
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        Files.write(
            chain(board, replica),
            Arrays.copyOf(Files.readAllBytes(chain(board, replica)), whole.length / 2));
        board.start(replica, Clock.systemUTC());
      }
      LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        assertEquals(503, board.send(replica, 1, Request.get("/checkpoint")).join().status());
      }

      board.stop(4);
      Files.write(chain(board, 4), whole);
      board.start(4, Clock.systemUTC());
      assertAllHold(board, 8);
    }
  }
}
