package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.PendingFile;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Endpoint;
import org.quorate.net.Health;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.tlog.EntryBundle;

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

  @Test
  void aBundleDamagedInEveryReplicaIsPiecedTogetherAgain() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 260), 1, 1, 2, 3, 4);
      TestBoard.eventually(
          "it has them",
          () ->
              board
                      .ask(
                          1,
                          1,
                          Request.get("/tile/entries/000").allowingAnswerOf(EntryBundle.MAX_BYTES))
                      .status()
                  == 200);
      byte[] right =
          board
              .ask(1, 1, Request.get("/tile/entries/000").allowingAnswerOf(EntryBundle.MAX_BYTES))
              .body();
      List<Path> files =
          IntStream.rangeClosed(1, TestBoard.REPLICAS)
              .mapToObj(
                  replica -> board.data(replica, 1).resolve("worker-1/record/tile/entries/000"))
              .toList();
      TestBoard.eventually("all are written", () -> files.stream().allMatch(f -> holds(f, right)));
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        board.stop(replica);
        Files.delete(board.data(replica, 1).resolve("worker-1/segment-000001"));
        flip(files.get(replica - 1), replica / 5.0);
      }
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        board.start(replica, Clock.systemUTC());
      }
      TestBoard.eventually("all are repaired", () -> files.stream().allMatch(f -> holds(f, right)));
    }
  }

  static boolean holds(Path file, byte[] bytes) {
    try {
      return Arrays.equals(Files.readAllBytes(file), bytes);
    } catch (IOException absent) {
      return false;
    }
  }

  @Test
  void aWorkerThatOnceHeldMoreThanTheBoardShowsServesNothing() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      castInTurn(board, board.ballots(0, 2));
      List<Path> files = new ArrayList<>();
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        board.stop(replica);
        for (String name : List.of("chain", "journal", "reached")) {
          files.add(chain(board, replica).resolveSibling(name));
          Files.copy(files.getLast(), Path.of(files.getLast() + ".backup"));
        }
      }
      castInTurn(board.startAll(), board.ballots(2, 4));
      Path saved = board.data(1, 1).resolve("worker-1/record/checkpoint");
      TestBoard.eventually(
          "it saves the head",
          () -> holds(saved, board.ask(1, 1, Request.get("/checkpoint")).body()));
      IntStream.rangeClosed(1, TestBoard.REPLICAS).forEach(board::stop);
      for (Path file : files) {
        PendingFile.rename(Path.of(file + ".backup"), file);
      }
      // Sequencers that hear of the saved head do not go on, and the worker's own guard is not
      // needed.
      board.lost = request -> request.path().endsWith(SavedRecord.CHECKPOINT);
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        board.start(replica, Clock.systemUTC());
      }

      TestBoard.eventually(
          "it says so",
          () -> board.send(1, 1, Request.get("/health")).join().text().contains("once held 5"));
      assertEquals(503, board.send(1, 1, Request.get("/checkpoint")).join().status());
    }
  }

  private static Health healthOfSequencer(TestBoard board, int replica) {
    var entry = board.manifest.definition().replica(replica);
    Endpoint sequencer = new Endpoint(entry.sequencer(), Pin.of(entry.pin()));
    try (Network own = HttpNetwork.node(board.election.replicaKeys(replica).tls(), 1)) {
      return Health.of(own.send(sequencer, Request.get("/health"), TestBoard.PATIENCE).join());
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
      // StartTest shows that such replicas stay unready, however long they run.
      for (int replica : new int[] {1, 2, 3, 4}) {
        assertEquals(Health.State.DAMAGED, healthOfSequencer(board, replica).state());
        assertEquals(503, board.send(replica, 1, Request.get("/checkpoint")).join().status());
      }

      board.stop(4);
      Files.write(chain(board, 4), whole);
      board.start(4, Clock.systemUTC());
      assertAllHold(board, 8);
    }
  }
}
