package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.Entries;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Tile;

/** Every sequencer loses its disk, and the workers keep theirs. */
class SavedLogTest {
  @TempDir Path folder;

  private static void loseSequencers(TestBoard board) throws IOException {
    for (int replica = 1; replica <= 4; replica++) {
      board.stop(replica);
      Path data = board.data(replica, TestBoard.SEQUENCER);
      Files.move(data, data.resolveSibling("lost-" + replica));
    }
  }

  private static List<byte[]> savedEntries(TestBoard board, long size) throws IOException {
    Request last = Request.get("/" + Tile.at(0, (size - 1) / Tile.WIDTH, size).path());
    assertEquals(200, board.ask(1, 1, last).status());
    try (PublicRecord replicas = PublicRecord.replicas(board.manifest.definition(), board.client);
        PublicRecord record = SavedRecord.of(replicas)) {
      CertifiedLog log = new HeadTracker(record, board.manifest, _ -> {}).compareAll();
      List<byte[]> entries = new ArrayList<>();
      log.read(0, log.size(), 1, Entries::entries, entries::addAll);
      return entries;
    }
  }

  @Test
  void theWorkersOfOneReplicaServeEveryBallotThatTheyGaveAReceiptFor() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      List<byte[]> ballots = board.ballots(0, 300);
      List<Long> positions = board.cast(ballots, 1, 1);
      loseSequencers(board);
      board.start(1, Clock.systemUTC());
      List<byte[]> entries = savedEntries(board, 301);
      for (int i = 0; i < ballots.size(); i++) {
        assertArrayEquals(ballots.get(i), entries.get(positions.get(i).intValue()));
      }
      assertEquals(503, board.send(1, 1, Request.get("/members/0")).join().status());
    }
  }

  @Test
  void aCopyOfAnOlderHeadGetsTheRestAsItsTail() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      RestoreSteps steps = new RestoreSteps(board, 1, folder);
      Path mirror = steps.mirror("mirror", 1);
      board.cast(board.ballots(0, 3), 1, 1);
      loseSequencers(board);
      board.start(1, 1, Clock.systemUTC());
      assertEquals(4, savedEntries(board, 4).size());
      assertEquals(4, steps.addTail(mirror).size());
    }
  }

  /** The head's root covers only the leaf hashes, and each entry is held against its own. */
  @Test
  void anOrderThatNamesWrongBatchesNeverServesAWrongEntry() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      List<byte[]> ballots = board.ballots(0, 3);
      for (byte[] ballot : ballots) {
        board.cast(List.of(ballot), 1, 1);
      }
      loseSequencers(board);
      Path order = board.data(1, 1).resolve("worker-1/order");
      byte[] bytes = Files.readAllBytes(order);
      // The last position gets the batch of the one before: the 38 bytes after each leaf hash.
      System.arraycopy(bytes, bytes.length - 70 - 38, bytes, bytes.length - 38, 38);
      Files.write(order, bytes);
      board.start(1, 1, Clock.systemUTC());
      Response before = board.ask(1, 1, Request.get("/tile/entries/000.p/3"));
      assertArrayEquals(ballots.get(1), EntryBundle.decode(before.body(), 3).getLast());
      assertEquals(503, board.send(1, 1, Request.get("/tile/entries/000.p/4")).join().status());
    }
  }

  /** A folder of an earlier release has no such file. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOrderThatIsAbsentOrDamagedIsWrittenAgain(boolean absent) throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 3), 1, 1);
      board.stop(1);
      Path order = board.data(1, 1).resolve("worker-1/order");
      byte[] right = Files.readAllBytes(order);
      byte[] damaged = right.clone();
      damaged[damaged.length - 50] ^= 1;
      Files.write(order, damaged);
      if (absent) {
        Files.delete(order);
      }
      board.start(1, Clock.systemUTC());
      TestBoard.eventually("it is whole", () -> BitRotTest.holds(order, right));

      loseSequencers(board);
      board.start(1, 1, Clock.systemUTC());
      assertEquals(4, savedEntries(board, 4).size());
    }
  }
}
