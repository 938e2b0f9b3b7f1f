package org.quorate.authority.counting;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.MockBoard;
import org.quorate.boardclient.addresses.Endpoints;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.lab.fixture.LocalElection;
import org.quorate.net.Request;
import org.quorate.tlog.SignedHead;

/** A counter that cannot read the board, and hears of its heads from other counters. */
class UnsettledHeadsTest extends OneFolder {
  private final MemoryNetwork network = new MemoryNetwork();
  private final PublicRecord record;
  private final HeadComparer heads;

  UnsettledHeadsTest(@TempDir Path dir) throws IOException {
    super(dir, LocalElection.offline(3, 4).members(2));
    record = PublicRecord.replicas(self.definition(), network);
    heads =
        new HeadComparer(
            self.manifest().policy(), new HeadTracker(record, self.manifest(), _ -> {}));
  }

  @AfterEach
  void stop() {
    record.close();
    network.close();
  }

  private void shows(int authority, int size) {
    MockBoard board = new MockBoard(election);
    for (int i = 1; i < size; i++) {
      board.append(new byte[] {(byte) i});
    }
    byte[] note = board.handle(Request.get("/checkpoint")).join().body();
    heads.takeHead(Endpoints.counter(self.definition(), authority), note);
  }

  private List<Long> sizesKept() {
    return heads.unsettled().stream().map(SignedHead::size).sorted().toList();
  }

  @Test
  void itKeepsFewHeadsHoweverLongTheLogGrows() {
    for (int size = 2; size <= 40; size++) {
      shows(2, size);
    }
    assertEquals(List.of(2L, 39L, 40L), sizesKept());
  }

  @Test
  void aNodeThatHasGoneBackStillCountsWithTheLargestHeadThatItShowed() {
    List.of(5, 9, 20, 6, 7, 8, 8).forEach(size -> shows(2, size));
    assertEquals(List.of(5L, 8L, 20L), sizesKept());
  }

  @Test
  void aLiarCannotPushOutAnothersHead() {
    shows(2, 4);
    List.of(2, 4, 10, 11, 12).forEach(size -> shows(3, size));
    assertEquals(List.of(2L, 4L, 11L, 12L), sizesKept());
  }
}
