package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.lab.crowd.Runs.assertAtLeast;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.base.testing.KnownBug;
import org.quorate.lab.crowd.Counts.Count;

/** Receipts near capacity and far past it. All times are virtual. */
@Tag("simulator")
final class LevelReceiptsTest {
  @Test
  void aDistantBoardMakesNoLineAtServersWithCpuToSpare() {
    Setting setting = FullScenarios.fastServers(Runs.small());
    assertAtMost(2L * setting.boardLatency, Crowd.run(setting).waited("steady", 0.99));
  }

  @Test
  void aCrowdOutsideCostsLittleOfWhatServersGiveWithAShortLine() {
    assertLevelFrom(20, 0.9);
  }

  @Test
  void aCrowdOutsideCostsUnderATwentieth() {
    assertLevelFrom(20, 0.95);
  }

  @Test
  @KnownBug(id = "B671", failsWith = "is under")
  void receiptsStayLevelFromTheFirstSecondsOfABurst() {
    assertLevelFrom(10, 0.9);
  }

  /** B671. The line fills in the first 15 s, and the test above covers that. */
  @Test
  void aLastingOverloadIssuesEachMaskOnceAndKeepsReceiptsLevel() {
    Setting setting = FullScenarios.manyThreads(Runs.small(), 1.3, 30);
    setting.patience = 0;
    CrowdFigures run = Crowd.run(setting);
    for (int second = 15; second < 30; second += 5) {
      assertAtLeast(0.8, run.shareOfCapacity(second, second + 5));
    }
    // The rest are trials.
    assertAtMost(run.count(Count.OPENS) * 71 / 10, run.count(Count.MASKS));
  }

  /** B751. A full round of theirs takes seconds. */
  @Test
  void starvedServersOpenOneSessionForABallot() {
    Setting setting = FarScenarios.distant(Runs.small());
    setting.cores = 4;
    setting.speed = 0.015;
    setting.reading = 2_000;
    setting.review = 0;
    long members = (long) (60 * 3 * setting.capacity());
    CrowdFigures run = Crowd.run(setting.arrive(60, 3 * setting.capacity()));
    assertEquals(0, run.lost());
    assertAtMost(members * 11 / 10, run.count(Count.OPENS));
  }

  /** The burst begins at 10 s. */
  private static void assertLevelFrom(int first, double share) {
    double best = Crowd.run(FullScenarios.burst(Runs.small(), 1, 15, 0)).shareOfCapacity(15, 25);
    CrowdFigures run = Crowd.run(FullScenarios.burst(Runs.small(), 10, 5, 0));
    assertEquals(0, run.lost());
    for (int second = first; second < 50; second += 5) {
      assertAtLeast(share * best, run.shareOfCapacity(second, second + 5));
    }
    assertAtLeast(0.95, run.fairlyServed());
    assertEquals(0, run.count(Count.DIRECT_ASKS));
  }
}
