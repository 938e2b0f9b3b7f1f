package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SendWindowTest {
  /** Four of these fill the first window. */
  private static final long BALLOT = SendWindow.FIRST_BYTES / 8 / 4;

  private final SendWindow<Integer> window = new SendWindow<>(8, _ -> (int) BALLOT);
  private long now;

  private void add(int ballots) {
    IntStream.range(0, ballots).forEach(ballot -> window.add(ballot, now));
  }

  /** Sends all that fits, in that time for each and for all. Returns how many did. */
  private int round(long msEach, long msForAll) {
    int sent = window.take(now).size();
    long took = sent * msEach + msForAll;
    now += took;
    window.certified(sent * BALLOT, took, now);
    return sent;
  }

  private List<Integer> rounds(int count, long msEach, long msForAll) {
    return IntStream.range(0, count).mapToObj(_ -> round(msEach, msForAll)).toList();
  }

  @Test
  void onlyALinkThatHasProvedQuickAndHasNoBacklogHasRoomToSpare() {
    List<Boolean> spare = new ArrayList<>(List.of(window.hasRoomToSpare()));
    for (int[] ballotsAndMs : new int[][] {{2, 100}, {2, 600}, {100, 100}}) {
      add(ballotsAndMs[0]);
      round(0, ballotsAndMs[1]);
      spare.add(window.hasRoomToSpare());
    }
    assertEquals(List.of(false, true, false, false), spare);
  }

  @Test
  void onAFastLinkItDoublesWithEachRoundTrip() {
    add(1000);
    assertEquals(List.of(4, 8, 16, 32, 64), rounds(5, 0, 100));
  }

  @Test
  void onASlowLinkItSettlesAtASecondsWorthMoreThanAtFirst() {
    add(1000);
    assertEquals(List.of(4, 6, 6, 6, 6), rounds(5, 500, 0));
  }

  @Test
  void oneSlowCertificateOrAPauseUndoesWhatItHasLearnt() {
    add(1000);
    assertEquals(32, rounds(4, 0, 100).getLast());
    assertEquals(List.of(64, 24), rounds(2, 50, 0));
    now += SendWindow.MEMORY_MS + 1;
    assertEquals(4, round(0, 100));
  }

  @Test
  void slowDisksDoNotHoldItBack() {
    add(1000);
    window.disksTake(4000);
    assertTrue(rounds(6, 0, 3000).getLast() > 64);
  }

  @Test
  void whatHasWaitedASecondIsGivenBack() {
    add(7);
    assertEquals(List.of(0, 1, 2, 3), window.take(0));
    assertFalse(window.isBackedUp(100));
    window.dropped(BALLOT);
    assertEquals(List.of(4), window.take(100));
    assertTrue(window.isBackedUp(SendWindow.SPAN_MS));
    assertEquals(List.of(), window.overdue(SendWindow.SPAN_MS));
    assertEquals(List.of(5, 6), window.overdue(SendWindow.SPAN_MS + 1));
    assertFalse(window.isBackedUp(SendWindow.SPAN_MS + 1));
  }
}
