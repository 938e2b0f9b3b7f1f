package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.lab.crowd.NewDoorCrowdTest.run;
import static org.quorate.lab.crowd.Runs.assertAtLeast;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.lab.crowd.Counts.Count;

/** Outages, the deadline and the close, under the new front door. All times are virtual. */
@Tag("simulator")
final class NewDoorOutagesTest {
  @Test
  void oneReplicaProvesTheCloseWhenEveryAuthorityIsOff() {
    Setting setting = Runs.small().arrive(5, 100).at(0, Crowd::close);
    setting.reading = 0;
    setting.at(0, crowd -> IntStream.rangeClosed(1, 7).forEach(crowd::kill));
    CrowdFigures run = run(setting);
    assertAtMost(run.members(), run.count(Count.DIRECT_ASKS));
    assertAtMost(60_000, run.lastAnswer());
  }

  @Test
  void thoseInTheLineAreToldOfTheCloseAtOnce() {
    Setting setting = Runs.small().arrive(2, 2 * Runs.small().capacity()).at(2, Crowd::close);
    setting.reading = 0;
    CrowdFigures run = run(setting.window("all", 0, 2));
    assertTrue(run.receipts() > 0 && run.receipts() < run.members());
    assertAtMost(
        4 * (run.count(Count.BALLOTS_MADE) - run.receipts()), run.count(Count.DIRECT_ASKS));
    assertAtMost(5_000, run.waited("all", 0.99));
  }

  @Test
  void aCloseAfterAnOutageReachesEveryoneInAMinuteWithThreeSilent() {
    Setting setting = Runs.small().arrive(20, 100).at(0, Scenarios::toggleFour);
    setting.reading = 0;
    setting.reloadShare = 0.2;
    setting.at(44, Scenarios::toggleFour);
    assertAtMost(45_000 + 60_000, run(Scenarios.closeWithThreeSilent(setting, 45)).lastAnswer());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tenMinutesWithNoQuorumOrFourDownCostFewConnections(boolean fourDown) {
    Setting setting = Runs.outage(2_500, 600);
    setting.sockets = 150;
    if (fourDown) {
      setting.at(0, Scenarios::toggleFour).at(600, Scenarios::toggleFour);
    }
    assertAtMost(73, run(setting).mostConnectionsInTenMinutes());
  }

  @Test
  void aCloseAfterALongOutageReachesEveryoneInTwoMinutesWithThreeOfEachKindSilent() {
    Setting setting = Scenarios.setting("close-after-outage", Runs.small());
    setting.phases.clear();
    assertAtMost(300_000 + 120_000, run(setting.arrive(20, 100)).lastAnswer());
  }

  @Test
  void threeSealersThatHoldHerAfterAnOutageDoNotCostHerTheVote() {
    Setting setting = Scenarios.setting("held-opens-at-deadline", Runs.small());
    setting.phases.clear();
    CrowdFigures run = run(setting.arrive(20, 100));
    assertEquals(run.members(), run.receipts());
  }

  @Test
  void thoseWhoWaitedPastTheDeadlineVoteInTheGracePeriod() {
    Setting setting = Scenarios.burst(Runs.small(), 3, 3);
    setting.deadline = 3_000;
    setting.grace = 90_000;
    CrowdFigures run = run(setting);
    assertEquals(run.members(), run.receipts());
  }

  @Test
  void aLatecomerAtAnIdleServiceIsRefused() {
    Setting setting = Runs.small().arrive(5, 0).arrive(5, 10);
    setting.reading = 0;
    setting.deadline = 4_000;
    setting.grace = 60_000;
    CrowdFigures run = run(setting);
    assertTrue(run.members() > 0);
    assertEquals(0, run.receipts());
  }

  @Test
  void aBacklogThatOverflowsTheSocketsDrainsInOrderAndNobodyOversleeps() {
    Setting setting = Runs.outage(15_000, 20);
    setting.sockets = 1_000;
    CrowdFigures run = run(setting);
    assertAtMost(23_000, run.firstReceiptFrom(20_000));
    assertAtLeast(0.8, run.shareOfCapacity(20, 25));
    assertAtLeast(0.99, run.fairlyServed());
    assertAtMost(30_000, run.waited("all", 0.99));
  }

  @Test
  void ballotsThatTheBoardNeverTakesShutNoDoor() {
    Setting setting = Runs.small().arrive(20, 300).window("late", 15, 20);
    setting.reading = 0;
    setting.spareShare = 0.3;
    setting.patience = 5_000;
    assertAtMost(1_000, run(setting).waited("late", 1));
  }
}
