package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.lab.crowd.Runs.assertAtLeast;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;

/** Receipts near capacity and far past it. All times are virtual. */
final class LevelReceiptsTest {
  @Test
  void aDistantBoardMakesNoLineAtServersWithCpuToSpare() {
    Setting setting = FullScenarios.fastServers(Runs.small());
    assertAtMost(2L * setting.boardLatency, Crowd.run(setting).waited("steady", 0.99));
  }

  @Test
  void aCrowdOutsideCostsLittleOfWhatServersGiveWithAShortLine() {
    assertLevelFrom(20);
  }

  @Test
  @KnownBug(id = "B671", failsWith = "is under")
  void receiptsStayLevelFromTheFirstSecondsOfABurst() {
    assertLevelFrom(10);
  }

  /** The burst begins at 10 s. */
  private static void assertLevelFrom(int first) {
    double best = Crowd.run(FullScenarios.burst(Runs.small(), 1, 15, 0)).shareOfCapacity(15, 25);
    CrowdFigures run = Crowd.run(FullScenarios.burst(Runs.small(), 10, 5, 0));
    assertEquals(0, run.lost());
    for (int second = first; second < 50; second += 5) {
      assertAtLeast(0.9 * best, run.shareOfCapacity(second, second + 5));
    }
  }
}
