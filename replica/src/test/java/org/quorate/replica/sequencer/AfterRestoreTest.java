package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.FolderDisk;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;
import org.quorate.tlog.TreeHead;

/** What is left of the board before a restore has no hold on the board after it. */
class AfterRestoreTest {
  @TempDir Path folder;

  private void restore(LocalBoard board, int entries, int batch, int... replicas)
      throws IOException {
    for (int replica : replicas) {
      if (Files.exists(board.data(replica))) {
        Files.move(board.data(replica), folder.resolve("old-" + replica));
      }
      try (RestoredLog log =
          new RestoredLog(
              board.data(replica), LocalBoard.MANIFEST, LocalBoard.LIMITS, replica, 0)) {
        for (int from = 0; from < entries; from += batch) {
          log.add(new BatchHeader(1, 0, LocalBoard.ballots(from, Math.min(entries, from + batch))));
        }
        assertEquals(entries + 1, log.finish().size());
      }
    }
  }

  @Test
  void aCertificateFromBeforeARestoreIsNotOrdered() throws IOException {
    try (LocalBoard board = new LocalBoard(4, folder)) {
      Certificate old = board.certify(1, LocalBoard.ballots(100, 101));
      restore(board, 3, 3, 1, 2, 3);
      board.start(1, 2, 3, 4);
      board.get(1).submit(old);
      board.get(1).submit(board.certify(1, LocalBoard.ballots(200, 201)));
      assertEquals(
          List.of(0, 1, 2, 200), board.awaitCertified(4, 5).stream().map(Feed.Entry::key).toList());
    }
  }

  /** The old folder has as many stretches as the restored board, or more. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aReplicaThatMissedARestoreAsksForAnEmptyFolder(int stretches) throws Exception {
    try (LocalBoard board = new LocalBoard(4, folder)) {
      int entries = stretches * Stretch.ENTRIES;
      board.start(1, 2, 3, 4);
      for (int from = 0; from < entries; from += 512) {
        board.get(1).submit(board.certify(1, LocalBoard.ballots(from, from + 512)));
        board.awaitCertified(4, from + 513);
      }
      board.stop(1, 2, 3, 4);
      restore(board, entries, 500, 1, 2, 3);
      board.start(1, 2, 3, 4);
      for (int wait = 0; wait < 1200 && board.fatal.isEmpty(); wait++) {
        Thread.sleep(50);
      }
      assertEquals(1, board.fatal.size(), "it never stopped");
      assertTrue(board.fatal.getFirst().getMessage().contains("start with a new one"));
      board.get(1).submit(board.certify(1, LocalBoard.ballots(9000, 9001)));
      assertEquals(entries + 1, board.awaitCertified(1, entries + 2).size());
    }
  }

  /** Damage to a file that no longer matters must not stop a board. */
  @Test
  void aWitnessedHeadIsDroppedOnceTheLogHoldsIt() {
    SimDisk disk = new SimDisk();
    WitnessedHead kept = new WitnessedHead(disk, "test", LocalBoard.noWitnesses());
    kept.keep(new Witnesses.Saved("authority-1", new TreeHead(9, Merkle.EMPTY), new byte[1]));
    kept.dropIfHeld(_ -> false);
    assertTrue(new WitnessedHead(disk, "test", LocalBoard.noWitnesses()).head().isPresent());
    kept.dropIfHeld(_ -> true);
    assertEquals(0, disk.open("witnessed").size());
  }

  /** After the result the authorities erase their keys, and the board must still serve its log. */
  @Test
  void aStartNeedsFourOfSevenAuthoritiesUntilFourHaveOpened() {
    assertEquals(4, new Witnesses(7, 4).authoritiesAwaited(3));
    assertEquals(0, new Witnesses(7, 4).authoritiesAwaited(4));
    assertEquals(2, new Witnesses(7, 6).authoritiesAwaited(0));
    assertEquals(2, new Witnesses(7, 2).authoritiesAwaited(0));
  }

  @Test
  void aLogOfTheSameSizeIsNotTheOneThatAWitnessSaved() throws Exception {
    try (LocalBoard board = new LocalBoard(1, folder)) {
      restore(board, 3000, 500, 1);
      for (int size : List.of(1, 700, 1501, 2000, 3001)) {
        Frontier tree = new Frontier();
        tree.append(LocalBoard.MANIFEST);
        LocalBoard.ballots(0, size - 1).forEach(item -> tree.append(Hash.of(item.leafHash())));
        for (Hash root : List.of(tree.root(), Merkle.EMPTY)) {
          Witnesses witnesses = LocalBoard.noWitnesses();
          witnesses.show("authority-1", new TreeHead(size, root), new byte[1]);
          board.witnesses = () -> witnesses;
          try (var core =
              new SequencerCore(
                  board.config(1).setup(new VouchedBatches(board.committee)),
                  new FolderDisk(board.data(1)))) {
            core.turn(0, (_, _) -> {});
            assertEquals(root.equals(tree.root()), core.view().ready(), "at size " + size);
          }
          // The cases share the folder, which would hold the next one to this false head.
          Files.delete(board.data(1).resolve("witnessed"));
        }
      }
    }
  }
}
