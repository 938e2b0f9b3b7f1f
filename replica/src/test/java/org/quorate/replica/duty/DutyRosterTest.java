package org.quorate.replica.duty;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Replica 3 of ten, with workers of two cores. With five, its order of duty is 2, 3, 4, 0, 1. */
class DutyRosterTest {
  private final Set<Integer> silent = new HashSet<>();
  private final Set<Integer> unfit = new HashSet<>();
  private int workers = 5;
  private final DutyRoster roster = new DutyRoster(3, 10, () -> workers);
  private List<Integer> onDuty = List.of();
  private long now;

  private List<Integer> after(long millis, int rate) {
    for (long end = now + millis; now < end; now += 250) {
      for (int worker = 0; worker < workers; worker++) {
        int share = onDuty.contains(worker) ? rate / onDuty.size() : 0;
        if (!silent.contains(worker)) {
          roster.report(new WorkerLoad(worker, 2, share, !unfit.contains(worker)), now);
        }
      }
      onDuty = roster.onDuty(now);
    }
    return onDuty;
  }

  @Test
  void theDutyGrowsAtOnceAndShrinksSecondsAfterAnOverload() {
    assertEquals(List.of(2), after(1000, 0));
    assertEquals(List.of(2, 3), after(500, 900));
    assertEquals(List.of(2, 3, 4, 0, 1), after(500, 9000));
    assertEquals(List.of(2, 3, 4, 0, 1), after(2000, 900));
    assertEquals(List.of(2, 3), after(2000, 900));
  }

  @Test
  void aWorkerThatIsSilentOrStalledIsReplacedAndReturnsAfterAMinute() {
    for (Set<Integer> fault : List.of(silent, unfit)) {
      assertEquals(List.of(2, 3), after(10_000, 900));
      fault.add(2);
      assertEquals(3, after(2000, 900).getFirst());
      assertEquals(List.of(3, 4), after(5000, 900));
      fault.clear();
      assertEquals(List.of(3, 4), after(59_000, 900));
      assertEquals(List.of(2, 3), after(2000, 900));
    }
  }

  @Test
  void addedWorkersGoOnDutyLast() {
    workers = 2;
    after(10_000, 900);
    workers = 6;
    assertEquals(Set.of(0, 1), Set.copyOf(after(10_000, 900)));
    assertEquals(List.of(1, 0, 2), after(1000, 1400));
  }

  @Test
  void workersThatStartWithinSecondsOfEachOtherKeepTheirOrder() {
    silent.add(2);
    assertEquals(List.of(3), after(3000, 100));
    silent.clear();
    assertEquals(List.of(2), after(500, 100));
  }

  @Test
  void aStalledBoardStillNamesAWorker() {
    unfit.addAll(List.of(0, 1, 2, 3, 4));
    assertEquals(List.of(2), after(2000, 900));
  }

  @Test
  void aLoadIsReadBackAndABadOneIsRefused() {
    WorkerLoad load = new WorkerLoad(7, 4, 1200, true);
    assertEquals(load, WorkerLoad.parse(load.text()));
    for (String bad : List.of("", "1 1 1", "1 0 1 1", "-1 1 1 1", "1 1 1 1 1", "a b c d")) {
      assertThrows(IllegalArgumentException.class, () -> WorkerLoad.parse(bad), bad);
    }
  }
}
