package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.DiskWatch;
import org.quorate.boardclient.reading.BundleRoom;
import org.quorate.tlog.Tile;

class BundlerTest {
  @Test
  void bundlesThatALongPassHasNotComeToCountAsMissing(@TempDir Path folder) throws Exception {
    try (TestBoard board = new TestBoard(folder, 1);
        LogIndex log = new LogIndex(board.manifest);
        BatchStore store = new BatchStore(folder)) {
      BundleFiles files = new BundleFiles(folder);
      DiskWatch disk = new DiskWatch();
      PeerPorts peers = new PeerPorts(board.manifest.definition(), 1, board.client);
      EntryFinder finder = new EntryFinder(board.manifest, peers, 0, log, store, files, disk);
      AtomicLong nanos = new AtomicLong();
      Bundler bundler =
          new Bundler(log, files, finder, disk, BundleRoom.of(board.manifest), nanos::get);
      bundler.step();
      while (log.tree().size() < 6 * Tile.WIDTH) {
        log.appendLeaf(log.tree().leaf(0), EntrySources.Source.NONE);
      }
      assertTrue(bundler.hasCaughtUp(0));
      nanos.set(Duration.ofSeconds(4).toNanos());
      assertFalse(bundler.hasCaughtUp(0));
      assertEquals(6, bundler.behind());
    }
  }
}
