package org.quorate.desk.control;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.FolderDisk;
import org.quorate.operations.BrowserReach;
import org.quorate.operations.ClusterStatus;
import org.quorate.operations.LineForecast;
import org.quorate.operations.Margin;
import org.quorate.operations.Outlook;
import org.quorate.operations.Outlook.Service;
import org.quorate.results.scrutiny.Scrutiny;
import org.quorate.results.scrutiny.Scrutiny.Spell;

class HistoryTest {
  private static final Instant OPENS = Instant.parse("2030-05-14T18:00:00Z");
  private static final Scrutiny.Codes CODES = new Scrutiny.Codes(0, 0, 0, 0, 0);

  @TempDir Path dir;
  private long ballots;
  private int receiptMs;

  private History open() throws IOException {
    return new History(new FolderDisk(dir), "election");
  }

  private static Spell spell(int from, int to) {
    return new Spell(OPENS.plusSeconds(from), OPENS.plusSeconds(to));
  }

  /** A look in each of these seconds. */
  private void watch(History history, int from, int to, Service service, int rate, long waitMs) {
    Margin margin = new Margin(1, 1, List.of());
    LineForecast line =
        new LineForecast(LineForecast.Ending.NO_LINE, 0, waitMs, 0, 0, 50, receiptMs);
    Outlook outlook =
        new Outlook(
            service, margin, margin, line, new BrowserReach(Set.of(), Map.of(), List.of(), false));
    for (int second = from; second <= to; second++) {
      ballots += rate;
      boolean seen = service != Service.UNSEEN;
      history.note(
          new ClusterStatus(
              1,
              "election",
              ClusterStatus.Phase.OPEN,
              OPENS,
              List.of(),
              9,
              seen ? ballots : 0,
              seen ? 1 : 0,
              0,
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              outlook),
          OPENS.plusSeconds(second));
    }
  }

  /** B2860. */
  @Test
  void membersWhoWaitAtTheBoardAreWaitingThoughNoServerHasALine() throws IOException {
    try (History history = open()) {
      receiptMs = 16_000;
      watch(history, 10, 30, Service.VOTING, 20, 0);
      assertEquals(16_000, history.latestWait());
      watch(history, 31, 45, Service.VOTING, 0, 0);
      assertEquals(0, history.latestWait());
    }
  }

  @Test
  void itTellsOutagesFromTimesThatItDidNotWatchAcrossARestart() throws IOException {
    try (History history = open()) {
      watch(history, 10, 100, Service.VOTING, 20, 300);
      watch(history, 101, 124, Service.STOPPED, 0, 0);
      watch(history, 125, 140, Service.VOTING, 60, 24_000);
    }
    try (History history = open()) {
      watch(history, 143, 150, Service.VOTING, 20, 6_000);
      watch(history, 151, 160, Service.UNSEEN, 0, 0);
      watch(history, 161, 170, Service.VOTING, 0, 0);
      watch(history, 171, 180, Service.ENDED, 0, 0);
      watch(history, 181, 190, Service.UNSEEN, 0, 0);
    }
    try (History history = open()) {
      Scrutiny.DesksWord told = history.tell(CODES, OPENS, OPENS.plusSeconds(300));
      assertEquals(List.of(spell(100, 124)), told.stopped());
      assertEquals(List.of(spell(150, 160)), told.unseen());
      assertEquals(List.of(spell(0, 10), spell(140, 143)), told.unwatched());
      assertEquals(List.of(new Scrutiny.Wait(spell(100, 150), 24_000)), told.longestWaits());
    }
  }

  /** B2681. */
  @Test
  void aWatchThatIsStillConnectingSeesNoOutage() throws IOException {
    try (History history = open()) {
      watch(history, 0, 1, Service.UNSEEN, 0, 0);
      watch(history, 2, 4, Service.STOPPED, 0, 0);
      watch(history, 5, 6, Service.VOTING, 0, 0);
      watch(history, 7, 9, Service.STOPPED, 0, 0);
    }
    try (History history = open()) {
      watch(history, 20, 60, Service.STOPPED, 0, 0);
      Scrutiny.DesksWord told = history.tell(CODES, OPENS, OPENS.plusSeconds(60));
      assertEquals(List.of(spell(6, 9), spell(30, 60)), told.stopped());
      assertEquals(List.of(), told.unseen());
      assertEquals(List.of(spell(0, 5), spell(9, 30)), told.unwatched());
    }
  }

  /** B2682. */
  @Test
  void anOutageThatHeldBothTheLineAndTheBoardCountsOnce() throws IOException {
    try (History history = open()) {
      watch(history, 0, 20, Service.VOTING, 20, 0);
      watch(history, 21, 100, Service.STOPPED, 0, 0);
      receiptMs = 81_000;
      watch(history, 101, 101, Service.VOTING, 20, 80_000);
      receiptMs = 3_000;
      watch(history, 102, 120, Service.VOTING, 20, 0);
      watch(history, 121, 130, Service.VOTING, 20, 9_000);
      assertEquals(
          List.of(81_000L, 12_000L),
          history.tell(CODES, OPENS, OPENS.plusSeconds(130)).longestWaits().stream()
              .map(Scrutiny.Wait::longestMs)
              .toList());
    }
  }

  /** B2960. Servers that were down, or have just started, quote no wait. */
  @Test
  void anOutageIsAWaitThoughNoServerSawIt() throws IOException {
    try (History history = open()) {
      watch(history, 0, 20, Service.VOTING, 20, 0);
      watch(history, 21, 58, Service.STOPPED, 0, 0);
      watch(history, 59, 68, Service.VOTING, 0, 0);
      watch(history, 69, 73, Service.VOTING, 20, 18_000);
      watch(history, 74, 100, Service.VOTING, 20, 0);
      watch(history, 101, 104, Service.STOPPED, 0, 0);
      watch(history, 105, 130, Service.VOTING, 20, 0);
      watch(history, 131, 400, Service.STOPPED, 0, 0);
      assertEquals(
          List.of(
              new Scrutiny.Wait(spell(130, 190), 60_000), new Scrutiny.Wait(spell(20, 73), 38_000)),
          history.tell(CODES, OPENS, OPENS.plusSeconds(190)).longestWaits());
    }
  }

  @Test
  void itTellsWholeSeconds() throws IOException {
    try (History history = open()) {
      watch(history, 5, 9, Service.VOTING, 0, 0);
      assertEquals(
          List.of(spell(0, 5), spell(9, 20)),
          history.tell(CODES, OPENS, OPENS.plusMillis(20_400)).unwatched());
    }
  }

  @Test
  void aCrashLosesSecondsAndATornTailNothingMore() throws IOException {
    Path copy = dir.resolve("copy");
    try (History history = open()) {
      watch(history, 0, 102, Service.VOTING, 20, 0);
      Files.copy(dir.resolve("history"), copy);
    }
    Files.write(copy, new byte[] {0, 0, 0, 42, 7}, StandardOpenOption.APPEND);
    Files.move(copy, dir.resolve("history"), StandardCopyOption.REPLACE_EXISTING);
    try (History history = open()) {
      assertEquals(
          List.of(spell(100, 200)), history.tell(CODES, OPENS, OPENS.plusSeconds(200)).unwatched());
    }
  }

  @Test
  void aChartKeepsItsPeakAndMakesNoneOfABreak() throws IOException {
    try (History history = open()) {
      watch(history, 0, 3000, Service.VOTING, 0, 0);
      assertTrue(history.since(0).size() < 60, "a lull is stored by the minute");
      watch(history, 3001, 3020, Service.VOTING, 150, 0);
      watch(history, 3021, 3030, Service.UNSEEN, 0, 0);
      watch(history, 3031, 3100, Service.VOTING, 10, 0);
      ballots += 1_000_000;
      watch(history, 3500, 3600, Service.VOTING, 10, 0);
      long from = OPENS.toEpochMilli();
      Chart chart = Chart.of(history.since(0), from, from + 3_600_000, Chart::rate, 1);
      assertEquals(200, chart.top());
      assertEquals("M151 0h1v100h-1z", chart.outages());
      assertEquals(2, chart.path().chars().filter(letter -> letter == 'M').count());
    }
  }
}
