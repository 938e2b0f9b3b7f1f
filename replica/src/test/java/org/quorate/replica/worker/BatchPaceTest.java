package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class BatchPaceTest {
  private BatchPace beat = new BatchPace(4);
  private long size = 1;
  private long nanos;
  private double bestMs = 5;

  private int periodAfterTwoSeconds(int entriesPerSecond, double certifyMs) {
    for (int tick = 0; tick < 20; tick++) {
      size += entriesPerSecond / 10;
      nanos += 100_000_000;
      beat.update(size, nanos, certifyMs, bestMs);
    }
    return beat.periodMs();
  }

  @Test
  void thePeriodFollowsTheLoadUpAndDown() {
    assertEquals(0, periodAfterTwoSeconds(20, 5));
    assertEquals(12, periodAfterTwoSeconds(150, 5));
    assertEquals(24, periodAfterTwoSeconds(2000, 5));
    assertEquals(32, periodAfterTwoSeconds(9000, 5));
    assertEquals(32, periodAfterTwoSeconds(9000, 35));
    assertEquals(48, periodAfterTwoSeconds(9000, 80));
    assertEquals(64, periodAfterTwoSeconds(9000, 90));
    assertEquals(96, periodAfterTwoSeconds(9000, 900));
    assertEquals(32, periodAfterTwoSeconds(9000, 50), "large batches take this long by themselves");
    assertEquals(0, periodAfterTwoSeconds(20, 5));
    assertEquals(0, beat.nanosToNext(Instant.ofEpochMilli(3)));
  }

  @Test
  void aWorkerOfOneCoreSendsFewerBatchesOnceTheBoardIsBusy() {
    beat = new BatchPace(1);
    assertEquals(12, periodAfterTwoSeconds(150, 5));
    assertEquals(48, periodAfterTwoSeconds(2000, 5));
    assertEquals(96, periodAfterTwoSeconds(4000, 5));
  }

  @Test
  void aLogThatIsFollowedOnlyNowAndThenGivesASteadyBeat() {
    for (int tick = 0; tick < 60; tick++) {
      size += tick % 3 == 0 ? 1000 : 0;
      nanos += 100_000_000;
      beat.update(size, nanos, 5, 5);
      if (tick > 30) {
        assertEquals(32, beat.periodMs());
      }
    }
  }

  @Test
  void aStalledLogIsNotTakenForAQuietOne() {
    periodAfterTwoSeconds(9000, 5);
    beat.oldestWaits(2000);
    assertEquals(32, periodAfterTwoSeconds(0, 5));
    beat.oldestWaits(0);
    assertEquals(0, periodAfterTwoSeconds(0, 5));
    beat.oldestWaits(2000);
    assertEquals(192, beat.periodMs());
  }

  @Test
  void distanceIsNotTakenForQueueing() {
    bestMs = 65;
    assertEquals(16, periodAfterTwoSeconds(9000, 70));
    assertEquals(32, periodAfterTwoSeconds(9000, 90));
    assertEquals(32, periodAfterTwoSeconds(9000, 300), "its batches are full already");
    assertEquals(48, periodAfterTwoSeconds(5000, 100));
    assertEquals(96, periodAfterTwoSeconds(2000, 300));
    assertEquals(64, periodAfterTwoSeconds(30_000, 70));
    assertEquals(48, periodAfterTwoSeconds(2000, 70));
    assertEquals(64, periodAfterTwoSeconds(600, 70));
    assertEquals(61_000_000, beat.nanosToNext(Instant.ofEpochMilli(4_800_003)));
  }
}
