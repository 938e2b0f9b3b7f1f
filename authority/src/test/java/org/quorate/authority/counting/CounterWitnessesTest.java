package org.quorate.authority.counting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.authority.MemoryNetwork;
import org.quorate.authority.closing.LaterDeadlines;
import org.quorate.boardclient.reading.HeadTracker;
import org.quorate.boardclient.reading.PublicRecord;
import org.quorate.lab.fixture.LocalElection;

/** Every witness is silent, and the test sets the time. */
class CounterWitnessesTest extends OneFolder {
  private final MemoryNetwork network = new MemoryNetwork();
  private final PublicRecord record;
  private final CounterWitnesses witnesses;
  private Duration now = Duration.ZERO;

  CounterWitnessesTest(@TempDir Path dir) throws IOException {
    super(dir, LocalElection.offline(3, 4).members(2));
    record = PublicRecord.replicas(self.definition(), network);
    witnesses =
        new CounterWitnesses(
            self,
            network,
            Duration.ofSeconds(30),
            () -> now.toNanos(),
            new HeadComparer(
                self.manifest().policy(), new HeadTracker(record, self.manifest(), _ -> {})),
            new LaterDeadlines(self, files));
  }

  @AfterEach
  void stop() {
    record.close();
    network.close();
  }

  /** With a round each second, in which it may have lost the board. */
  private int secondsUntilOver(CounterWitnesses.Wait wait, boolean gaps) {
    int seconds = 0;
    for (; seconds < 100 && !wait.isOver(); seconds++) {
      now = now.plusSeconds(1);
      if (gaps) {
        witnesses.noteGap();
      }
    }
    return seconds;
  }

  @Test
  void aBoardThatComesAndGoesCannotPutTheCloseOrTheOpeningOff() {
    assertEquals(30, secondsUntilOver(witnesses.waitForCounters(), true));
    witnesses.noteGap();
    assertEquals(30, secondsUntilOver(witnesses.waitForAll(), true));
  }

  /** Its last questions are open for 10 s of that hour. */
  @Test
  void anHourInWhichItAskedNobodyIsNotTakenForTheirSilence() {
    CounterWitnesses.Wait wait = witnesses.waitForAll();
    witnesses.noteGap();
    assertFalse(wait.isOver());
    now = now.plusHours(1);
    witnesses.noteGap();
    assertEquals(20, secondsUntilOver(wait, false));
  }

  private void askAroundFor(int seconds) {
    for (int second = 0; second <= seconds; second += 10) {
      now = now.plusSeconds(second == 0 ? 0 : 10);
      witnesses.askAround();
    }
  }

  /** B2260. */
  @Test
  void thoseWhoWereAskedInVainSinceTheGapAreNotWaitedForAgainAtTheClose() {
    witnesses.noteGap();
    askAroundFor(30);
    assertEquals(0, secondsUntilOver(witnesses.waitForAll(), false));
  }

  @Test
  void silenceBeforeTheLatestGapDoesNotCount() {
    witnesses.noteGap();
    askAroundFor(60);
    witnesses.noteGap();
    askAroundFor(20);
    assertEquals(30, secondsUntilOver(witnesses.waitForAll(), false));
  }

  @Test
  void aCounterThatWasPausedHasHadAGap() {
    for (int round = 0; round < 10; round++) {
      witnesses.noteBoard();
      now = now.plusSeconds(9);
    }
    assertTrue(witnesses.waitForAll().isOver());
    now = now.plusHours(1);
    witnesses.noteBoard();
    assertEquals(30, secondsUntilOver(witnesses.waitForAll(), false));
  }
}
