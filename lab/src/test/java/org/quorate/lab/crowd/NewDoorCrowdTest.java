package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.quorate.lab.crowd.Runs.assertAtLeast;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.lab.crowd.Counts.Count;

/** The new front door's member, line, seats and lights together. All times are virtual. */
@Tag("simulator")
final class NewDoorCrowdTest {
  static CrowdFigures run(Setting setting) {
    CrowdFigures run = Crowd.run(setting.with(Variant.NEW_DOOR));
    assertEquals(0, run.lost(), () -> String.join("\n", run.report()));
    return run;
  }

  @Test
  void withNothingFailingABallotCostsOneOfEverything() {
    CrowdFigures run = run(Runs.withThreeLiars(AuthorityLie.NONE));
    assertEquals(run.receipts(), run.count(Count.CONNECTIONS));
    assertEquals(run.receipts(), run.count(Count.OPENS));
    assertEquals(0, run.count(Count.ABSENT_SLOTS) + run.count(Count.DIRECT_ASKS));
  }

  @ParameterizedTest
  @EnumSource(AuthorityLie.class)
  void threeLiarsPutNoHonestSlotInEscrow(AuthorityLie lie) {
    Setting setting = Runs.withThreeLiars(lie);
    setting.deviceLag = 100;
    CrowdFigures run = run(setting);
    assertEquals(0, run.count(Count.HEALTHY_ABSENT_SLOTS));
    assertAtMost(9L * run.members() / 7, run.count(Count.FETCHES));
    assertAtMost(180_000, run.waited("all", 1));
  }

  @ParameterizedTest
  @EnumSource(names = {"BAD_MASKS", "EMPTY_NOTES", "BAD_SEALS", "HOLDS_COMMITS", "HOLDS_RESPONDS"})
  void aCrudeLieCostsLittleWait(AuthorityLie lie) {
    assertAtMost(400, run(Runs.withThreeLiars(lie)).waited("all", 0.99));
  }

  @Test
  void aSealerCannotHoldHerPost() {
    assertAtMost(3_000, run(Runs.withThreeLiars(AuthorityLie.HOLDS_POSTS)).waited("all", 1));
  }

  /** B671 and B1000. The burst begins at 10 s. */
  @Test
  void aBurstOfTenTimesCapacityIsServedInOrderAtALevelRate() {
    double best = run(FullScenarios.burst(Runs.small(), 1, 15, 0)).shareOfCapacity(15, 25);
    CrowdFigures run = run(FullScenarios.burst(Runs.small(), 10, 5, 0));
    for (int second = 20; second < 50; second += 5) {
      assertAtLeast(0.9 * best, run.shareOfCapacity(second, second + 5));
    }
    assertAtLeast(0.95, run.fairlyServed());
    assertEquals(0, run.count(Count.DIRECT_ASKS));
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
    CrowdFigures run = run(setting.arrive(60, 3 * setting.capacity()));
    assertAtMost(members * 11 / 10, run.count(Count.OPENS));
  }
}
