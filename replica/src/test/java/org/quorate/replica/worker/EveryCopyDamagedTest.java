package org.quorate.replica.worker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Merkle;

/** The same bundle, batch or commit is damaged on every replica, so no whole copy is left. */
class EveryCopyDamagedTest {
  private static final int[] ALL = {1, 2, 3, 4};

  @TempDir Path folder;

  private static Path segment(TestBoard board, int replica) {
    return board.data(replica, 1).resolve("worker-1/segment-000001");
  }

  private static Path ofSequencer(TestBoard board, int replica, String name) {
    return board.data(replica, TestBoard.SEQUENCER).resolve("sequencer").resolve(name);
  }

  private static int find(Path file, byte[] part) {
    try {
      return Files.readString(file, ISO_8859_1).indexOf(new String(part, ISO_8859_1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Flips one bit, at a distance from where some bytes stand. */
  private static void flip(Path file, byte[] near, int distance) throws IOException {
    int at = find(file, near);
    assertTrue(at >= 0, "there is nothing to damage in " + file);
    byte[] bytes = Files.readAllBytes(file);
    bytes[at + distance] ^= 4;
    Files.write(file, bytes);
  }

  private static void start(TestBoard board, int... replicas) throws IOException {
    for (int replica : replicas) {
      board.start(replica, Clock.systemUTC());
    }
  }

  /** Casts one at a time, so that each has a batch and a block of its own, and stops the board. */
  private static List<byte[]> castAndStop(TestBoard board, int count) throws IOException {
    List<byte[]> ballots = board.ballots(0, count);
    ballots.forEach(ballot -> board.cast(List.of(ballot), 1, 1));
    for (int replica : ALL) {
      TestBoard.eventually(
          "it stores every ballot",
          () -> ballots.stream().allMatch(ballot -> find(segment(board, replica), ballot) >= 0));
      Path saved = board.data(replica, 1).resolve("worker-1/record/checkpoint");
      TestBoard.eventually(
          "it saves the last head",
          () -> {
            byte[] head = board.ask(replica, 1, Request.get("/checkpoint")).body();
            return board.manifest.policy().verify(head).size() == count + 1
                && BitRotTest.holds(saved, head);
          });
    }
    IntStream.of(ALL).forEach(board::stop);
    return ballots;
  }

  private static void assertServes(TestBoard board, int replica, List<byte[]> ballots) {
    int size = ballots.size() + 1;
    Response tile = board.ask(replica, 1, Request.get("/tile/entries/000.p/" + size));
    assertEquals(200, tile.status());
    assertArrayEquals(
        ballots.toArray(), EntryBundle.decode(tile.body(), size).subList(1, size).toArray());
  }

  @Test
  void aBundleWithALostSectorInEachCopyComesBack() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 255), 1, ALL);
      Request bundle = Request.get("/tile/entries/000").allowingAnswerOf(EntryBundle.MAX_BYTES);
      TestBoard.eventually("it has them", () -> board.ask(1, 1, bundle).status() == 200);
      byte[] right = board.ask(1, 1, bundle).body();
      List<Path> files =
          IntStream.of(ALL)
              .mapToObj(r -> board.data(r, 1).resolve("worker-1/record/tile/entries/000"))
              .toList();
      TestBoard.eventually(
          "all are written", () -> files.stream().allMatch(f -> BitRotTest.holds(f, right)));
      for (int replica : ALL) {
        board.stop(replica);
        Files.delete(segment(board, replica));
        byte[] damaged = right.clone();
        Arrays.fill(damaged, replica * 8192, replica * 8192 + 4096, (byte) 0);
        Files.write(files.get(replica - 1), damaged);
      }
      start(board, ALL);
      TestBoard.eventually(
          "all are repaired", () -> files.stream().allMatch(f -> BitRotTest.holds(f, right)));
      board.awaitReady();
    }
  }

  @Test
  void batchesWithAFlippedBitInEachCopyComeBackEvenFromTheEndOfTheFile() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = castAndStop(board, 5);
      // In the record's length, in the batch's digest, in the ballot's length and in the ballot.
      int[] distances = {-51, -30, -2, 200};
      for (int replica : ALL) {
        flip(segment(board, replica), ballots.get(1), distances[replica - 1]);
        flip(segment(board, replica), ballots.get(4), 100 * replica);
      }
      board.startAll();
      for (int replica : ALL) {
        assertServes(board, replica, ballots);
      }
    }
  }

  @Test
  void noWorkerIsHealthyWhileABallotIsLostHoweverTheLogGrows() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = castAndStop(board, 3);
      byte[] whole = Files.readAllBytes(segment(board, 1));
      for (int replica : ALL) {
        flip(segment(board, replica), ballots.get(1), 100);
      }
      start(board, ALL);
      board.cast(board.ballots(3, 260), 1, ALL);
      for (int replica : ALL) {
        TestBoard.eventually(
            "it says so",
            () -> {
              Response health = board.send(replica, 1, Request.get("/health")).join();
              assertEquals(503, health.status());
              return health.text().contains("damaged");
            });
      }

      board.stop(1);
      Files.write(segment(board, 1), whole);
      start(board, 1);
      board.awaitReady();
    }
  }

  private static void damageCommit(TestBoard board, byte[] ballot) throws IOException {
    byte[] leaf = Merkle.leaf(ballot).bytes();
    for (int replica : ALL) {
      // A journal that has just been compacted holds no committed block.
      Files.deleteIfExists(ofSequencer(board, replica, "journal"));
      Path chain = ofSequencer(board, replica, "chain");
      flip(chain, leaf, 7 * replica);
    }
  }

  @Test
  void commitsWithAFlippedBitInEachCopyComeBackAndVotingGoesOn() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = castAndStop(board, 7);
      for (int damaged : new int[] {1, 3, 4, 6}) {
        damageCommit(board, ballots.get(damaged));
      }
      board.startAll();
      assertServes(board, 4, ballots);
      assertEquals(List.of(8L), board.cast(board.ballots(7, 8), 1, 1));
    }
  }

  @Test
  void aLastCommitThatOnlyItsOwnCertificateVouchesForOutlastsRestarts() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = castAndStop(board, 3);
      damageCommit(board, ballots.getLast());
      for (int replica : ALL) {
        // A crash within a second of the commit leaves it in neither of these.
        Files.delete(ofSequencer(board, replica, "reached"));
        Files.delete(board.data(replica, 1).resolve("worker-1/record/checkpoint"));
        start(board, replica);
        board.stop(replica);
      }
      board.startAll();
      assertServes(board, 2, ballots);
    }
  }

  @Test
  void twoDamagedSurvivorsServeTheirSavedRecordWithoutAQuorum() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = castAndStop(board, 4);
      damageCommit(board, ballots.get(2));
      for (int replica : ALL) {
        flip(segment(board, replica), ballots.get(1), 100 * replica);
      }
      start(board, 1, 2);
      assertServes(board, 1, ballots);
      assertServes(board, 2, ballots);
    }
  }
}
