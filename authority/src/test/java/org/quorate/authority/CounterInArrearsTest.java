package org.quorate.authority;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.authority.Fixture.eventually;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.quorate.authority.counting.Counter;
import org.quorate.authority.counting.CounterFiles;
import org.quorate.authority.counting.CountingBacklog;
import org.quorate.authority.counting.Dispatcher;
import org.quorate.authority.counting.LocalCounting;
import org.quorate.authority.counting.Recheck;
import org.quorate.authority.identity.Authority;
import org.quorate.base.DataFolder;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.net.Response;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

/** A counter that stops while it is behind the log, and is then started again. */
class CounterInArrearsTest extends CounterHarness {
  /** Counts five ballots, puts off whatever follows them on the longer board, and stops. */
  private void stopInArrears(MockBoard longer) throws IOException {
    board.append(ballots.subList(0, 5));
    Authority self = fixture.authority(1);
    AtomicInteger putOff = new AtomicInteger();
    try (DataFolder data = DataFolder.open(data(1));
        LocalCounting local = new LocalCounting(self, 1, network, false);
        var record = PublicRecord.replicas(self.definition(), network)) {
      data.claim("authority", self.manifest().idHex(), 1);
      CountingBacklog arrears =
          new CountingBacklog(
              1000,
              () -> {
                // The board now gives no head, so the counter never sees the log stand still.
                withholdHeads();
                putOff.incrementAndGet();
                return CountingBacklog.Demand.ALL;
              },
              () -> 0);
      CounterFiles files = new CounterFiles(self, data, null, fatal::add);
      try (Counter counter =
          new Counter(
              self,
              clock,
              network,
              new HeadTracker(record, self.manifest(), _ -> {}),
              new Dispatcher(self, network, local, List.of(), List::of, _ -> 1),
              arrears,
              new Recheck(self, local, files, clock),
              files,
              Duration.ZERO)) {
        counter.start();
        eventually("the first ballots", () -> counter.status().size() == 6);
        useBoard(longer);
        eventually("its memory of the whole log", () -> putOff.get() > 0 && remembers(longer));
        assertEquals(6, counter.status().size());
      }
    }
    useBoard(longer);
  }

  private void withholdHeads() {
    for (int replica = 1; replica <= 4; replica++) {
      network.handlers.put(
          workerAddress(replica),
          request ->
              request.path().equals("/checkpoint")
                  ? Response.text(404, "").now()
                  : board.handle(request));
    }
  }

  private boolean remembers(MockBoard log) {
    try {
      byte[] leaves = Files.readAllBytes(file(1, "leaves"));
      byte[] hashes = Arrays.copyOfRange(leaves, leaves.length % Hash.SIZE, leaves.length);
      return Merkle.root(Hash.split(hashes)).equals(log.head().root());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void itCountsWhatItPutOffBeforeItOpens() throws IOException {
    stopInArrears(boardWith(300).append(fixture.officersClose()));
    assertEquals(List.of(), board.postedOpenings);
    start(1);
    eventually("the opening", () -> status(1).opened());
    assertEquals(300, status(1).ballots());
  }

  @Test
  void anInvalidBallotThatItPutOffStillHaltsIt() throws IOException {
    stopInArrears(boardWith(300).append(spoiled(ballots.get(300))).append(fixture.officersClose()));
    start(1);
    awaitHalt(1);
    assertTrue(board.postedOpenings.isEmpty());
  }
}
