package org.quorate.net;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CpuShareTest {
  private static final long MS = 1_000_000;

  /** Each period is 10 ms and its lateness, and handshakes always wait. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a busy process with cores of its own, 5, 15, 200, 0.25",
    "the same with costly handshakes, 5, 15, 4000, 0.25",
    "a loop far behind, 190, 200, 200, 0.25",
    "a process that gets a fifth of its cores, 40, 10, 200, 0.05",
    "an idle process on a busy machine, 10, 0, 200, 0.03125",
    "an idle process, 0, 1, 200, 0.25",
    "more threads than loops, 0, 80, 200, 0.25"
  })
  void handshakesGetAQuarterOfWhatTheProcessCanHave(
      String name, long lateMs, long usedMs, long costMicros, double ofTheTime) {
    CpuShare cpu = new CpuShare();
    long elapsed = (10 + lateMs) * MS;
    long spent = 0;
    for (int period = 0; period < 5000; period++) {
      for (; cpu.isLeft(); spent += costMicros * 1000) {
        cpu.spend(costMicros * 1000);
      }
      cpu.earn(0.25, elapsed, lateMs * MS, usedMs * MS);
    }
    assertEquals(ofTheTime, spent / (5000.0 * elapsed), 0.001, name);
  }

  @Test
  void aTimerThatIsOnTimeNowAndThenDoesNotPassForAnIdleMachine() {
    CpuShare cpu = new CpuShare();
    long spent = 0;
    for (int period = 0; period < 1000; period++) {
      for (; cpu.isLeft(); spent += MS) {
        cpu.spend(MS);
      }
      long late = period % 2 == 0 ? 10 * MS : 0;
      cpu.earn(0.25, 10 * MS + late, late, 3 * MS);
    }
    assertEquals(0.25, spent / (1000.0 * 3 * MS), 0.01);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void neitherAQuietHourNorAPauseBuysALongBurst(long pauseMs) {
    CpuShare cpu = new CpuShare();
    for (int period = 0; period < 360_000; period++) {
      cpu.earn(0.5, 10 * MS, 0, 0);
    }
    cpu.earn(0.5, (10 + pauseMs) * MS, pauseMs * MS, 0);
    assertTrue(cpu.isLeft());
    cpu.spend(10 * MS);
    assertFalse(cpu.isLeft());
  }
}
