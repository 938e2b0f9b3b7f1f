package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Clock;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.reading.CertifiedLog;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.Proven;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.boardclient.reading.SavedRecord;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.node.ReplicaPart;
import org.quorate.tlog.SignedHead;

class RestoreTest {
  @TempDir Path folder;

  private Path mirror(TestBoard board, String name, long size) throws IOException {
    return new RestoreSteps(board, 1, folder).mirror(name, size);
  }

  private SignedHead head(TestBoard board, int replica) {
    return new RestoreSteps(board, 1, folder).head(replica);
  }

  private void restore(TestBoard board, int replica, int workers, Path mirror) throws IOException {
    for (int part = TestBoard.SEQUENCER; part <= workers; part++) {
      new RestoreSteps(board, workers, folder)
          .restore(
              replica,
              part == TestBoard.SEQUENCER ? ReplicaPart.SEQUENCER : ReplicaPart.worker(part),
              board.data(replica, part),
              mirror,
              0,
              1,
              2,
              3,
              4);
    }
  }

  @Test
  void aBoardThatLostEveryDiskGoesOnFromAMirror() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      List<byte[]> ballots = board.ballots(0, 300);
      List<Long> positions = board.cast(ballots, 1, 1, 2, 3, 4);
      Path mirror = mirror(board, "mirror", 301);
      SignedHead before = head(board, 1);
      for (int replica = 1; replica <= 4; replica++) {
        board.stop(replica);
        board.wipe(replica);
      }
      for (int replica = 1; replica <= 3; replica++) {
        restore(board, replica, 2, mirror);
      }

      board.startAll();
      assertEquals(before.head(), head(board, 4).head());
      board.stop(1);
      assertEquals(positions, board.cast(ballots, 2, 2, 3, 4));
      assertEquals(List.of(301L), board.cast(board.ballots(300, 301), 1, 4));
      for (int member : new int[] {0, 150, 299}) {
        Proven proven = Proven.decode(board.ask(4, 2, Request.get("/members/" + member)).body());
        assertArrayEquals(ballots.get(member), proven.entry());
      }
    }
  }

  @Test
  void oneSurvivorThatRestartedWithoutAQuorumStillGivesUpTheNewestLog() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 3), 1, 1);
      Path old = mirror(board, "old", 4);
      byte[] last = board.ballot(3);
      board.cast(List.of(last), 1, 1);
      Path saved = board.data(1, 1).resolve("worker-1/record/checkpoint");
      TestBoard.eventually("it is saved", () -> BitRotTest.holds(saved, head(board, 1).note()));
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      board.wipe(2);
      board.start(1, Clock.systemUTC());
      TestBoard.eventually(
          "it shows it", () -> board.ask(1, 1, Request.get("/tile/0/000.p/5")).status() == 200);
      assertEquals(503, board.send(1, 1, Request.get("/checkpoint")).join().status());
      assertThrows(IllegalArgumentException.class, () -> restore(board, 2, 1, old));

      // It shows hashes first, and says 503 for entries until it has read its batches.
      assertEquals(200, board.ask(1, 1, Request.get("/" + SavedRecord.ENTRIES + "4/5")).status());
      try (PublicRecord replicas =
              PublicRecord.replicas(board.manifest.definition(), board.client);
          PublicRecord record = SavedRecord.of(replicas)) {
        CertifiedLog log = new HeadTracker(record, board.manifest, _ -> {}).compareAll();
        assertArrayEquals(last, log.entry(4));
      }
    }
  }

  /** As {@code cp -a} does, with the files' times. */
  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  @Test
  void aQuorumThatWasPutBackFromBackupsWaitsToBeRestored() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 3), 1, 1);
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      for (int r = 1; r <= 4; r++) {
        for (int part = 0; part <= 1; part++) {
          copy(board.data(r, part), folder.resolve("backup-" + r + part));
        }
      }
      board.startAll();
      assertEquals(List.of(4L), board.cast(board.ballots(3, 4), 1, 1));
      Path mirror = mirror(board, "mirror", 5);
      for (int r = 1; r <= 4; r++) {
        board.stop(r);
        board.wipe(r);
        for (int part = 0; part <= 1; part++) {
          copy(folder.resolve("backup-" + r + part), board.data(r, part));
        }
      }
      for (int run = 1; run <= 2; run++) {
        for (int r = 1; r <= 4; r++) {
          board.start(r, Clock.systemUTC());
          assertTrue(board.isJoining(r), "replica " + r + " in run " + run);
        }
        IntStream.rangeClosed(1, 4).forEach(board::stop);
      }

      for (int r = 1; r <= 4; r++) {
        board.wipe(r);
        restore(board, r, 1, mirror);
      }
      board.startAll();
      assertEquals(List.of(5L), board.cast(board.ballots(4, 5), 1, 1));
    }
  }

  @Test
  void aBackupOfAFolderThatWasJustRestoredIsSeenAsACopy() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      RestoreSteps steps = new RestoreSteps(board, 1, folder);
      Path mirror = steps.mirror("mirror", 2);
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      steps.restore(1, mirror, 0, 1, 2, 3, 4);
      steps.restore(2, mirror, 0, 1, 2, 3, 4);
      Path backup = steps.restored(1, TestBoard.SEQUENCER);
      copy(Files.move(backup, folder.resolve("original")), backup);
      steps.swap(1, 2);
      board.start(1, Clock.systemUTC());
      board.start(2, Clock.systemUTC());
      assertTrue(board.isJoining(1));
      assertFalse(board.isJoining(2));
    }
  }

  @Test
  void aRestoreThatWasKilledBeforeItsLastRenameCanBeRunAgain() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      RestoreSteps steps = new RestoreSteps(board, 1, folder);
      Path mirror = steps.mirror("mirror", 2);
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      Path data = folder.resolve("new");
      var head = steps.restore(1, ReplicaPart.WHOLE, data, mirror, 0, 1, 2, 3, 4);
      Files.move(
          data.resolve("sequencer"),
          Files.createDirectory(data.resolve("restoring")).resolve("sequencer"));
      steps.forgetRestores(1);

      assertEquals(head, steps.restore(1, ReplicaPart.WHOLE, data, mirror, 0, 1, 2, 3, 4));
      assertTrue(Files.exists(data.resolve("sequencer/stretches")));
      assertTrue(Files.exists(data.resolve("worker-1/record/checkpoint")));
    }
  }

  @Test
  void aReplicaThatStopsRightAfterAReceiptStillShowsThatReceiptsHead() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 1), 1, 1);
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      board.start(1, Clock.systemUTC());
      Response saved = board.ask(1, 1, Request.get("/" + SavedRecord.CHECKPOINT));
      assertEquals(200, saved.status());
      assertEquals(2, board.manifest.policy().verify(saved.body()).size());
    }
  }

  @Test
  void aReplicaThatIsSilentMayHoldMoreSoNothingIsRestoredUnlessItIsNamed() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      board.cast(board.ballots(0, 3), 1, 1);
      Path mirror = mirror(board, "mirror", 4);
      board.stop(3, 2);
      Path data = folder.resolve("new");
      RestoreSteps steps = new RestoreSteps(board, 2, folder);
      String refusal =
          assertThrows(
                  IllegalStateException.class,
                  () -> steps.impatient().restore(1, ReplicaPart.WHOLE, data, mirror, 0))
              .getMessage();
      assertTrue(refusal.contains("have saved: replica-3."), refusal);
      String live =
          assertThrows(
                  IllegalStateException.class,
                  () -> steps.restore(1, ReplicaPart.WHOLE, data, mirror, 0, 3))
              .getMessage();
      assertTrue(live.contains("on an empty folder"), live);

      board.stop(3);
      board.stop(4);
      assertEquals(4, steps.restore(1, ReplicaPart.WHOLE, data, mirror, 0, 3, 4).size());
    }
  }

  @Test
  void aCopyOlderThanWhatARunningNodeKnowsIsRefusedAndSoIsAFolderInUse() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(0, 3), 1, 1);
      Path old = mirror(board, "old", 4);
      board.cast(board.ballots(3, 4), 1, 1);
      Path fresh = mirror(board, "fresh", 5);
      board.stop(4);
      String inUse =
          assertThrows(IllegalArgumentException.class, () -> restore(board, 4, 1, fresh))
              .getMessage();
      assertTrue(inUse.contains("Move it aside"), inUse);

      board.wipe(4);
      String stale =
          assertThrows(IllegalArgumentException.class, () -> restore(board, 4, 1, old))
              .getMessage();
      assertTrue(stale.contains("would lose ballots"), stale);
      assertFalse(Files.exists(board.data(4, TestBoard.SEQUENCER).resolve("sequencer")));
    }
  }

  /** Each replica has a worker that is gone for good, so only these folders are restored. */
  @Test
  void anyOneRestoredWorkerOfEachReplicaHoldsTheWholeLogBetweenThem() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      board.cast(board.ballots(0, 256), 1, 1);
      Path mirror = mirror(board, "mirror", 257);
      IntStream.rangeClosed(1, 4).forEach(board::stop);
      RestoreSteps steps = new RestoreSteps(board, 2, folder);
      int copies = 0;
      for (int replica = 1; replica <= 4; replica++) {
        int second = 2 - Endpoints.bundleOwner(replica, 2, 0);
        Path data = steps.restored(replica, second);
        steps.restore(replica, ReplicaPart.worker(second), data, mirror, 0, 1, 2, 3, 4);
        copies +=
            Files.exists(data.resolve("worker-" + second + "/record/tile/entries/000")) ? 1 : 0;
      }
      assertEquals(2, copies, "second copies of the bundle");
    }
  }
}
