package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.lab.crowd.Runs.assertAtLeast;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.authority.line.LingerRule;
import org.quorate.lab.crowd.Counts.Count;
import org.quorate.protocol.line.CastingLimits;

/** What must hold of the line under load, faults and lies. All times are virtual. */
@Tag("simulator")
final class OrElseTest {
  @Test
  void withNothingFailingABallotCostsOneOfEverything() {
    CrowdFigures run = Crowd.run(Runs.withThreeLiars(AuthorityLie.NONE));
    assertEquals(0, run.lost());
    // One who nears the end of the paper while her hello is under way connects again.
    assertAtMost(run.members() / 200, run.count(Count.LEFT_HELLOS));
    assertEquals(run.receipts() + run.count(Count.LEFT_HELLOS), run.count(Count.CONNECTIONS));
    assertEquals(run.receipts(), run.count(Count.OPENS));
    assertEquals(0, run.count(Count.ABSENT_SLOTS) + run.count(Count.DIRECT_ASKS));
  }

  @Test
  void aSeedFixesARun() {
    assertEquals(
        Crowd.run(Runs.withThreeLiars(AuthorityLie.SOME_BAD_MASKS)).report(),
        Crowd.run(Runs.withThreeLiars(AuthorityLie.SOME_BAD_MASKS)).report());
  }

  @ParameterizedTest
  @EnumSource(AuthorityLie.class)
  void threeLiarsAndHerSlowLinkCostHerNoHonestMaskAndAFewMinutesAtMost(AuthorityLie lie) {
    Setting setting = Runs.withThreeLiars(lie);
    setting.deviceLag = 100;
    CrowdFigures run = Crowd.run(setting);
    assertEquals(0, run.lost());
    assertEquals(0, run.count(Count.HEALTHY_ABSENT_SLOTS));
    long fetches =
        switch (lie) {
          // Three members in seven meet such a lie, and each then needs three helpers at most.
          case SHUNS_ONE, DROPS_NOTES -> 9L * run.members() / 7;
          // Four notes soon name these liars.
          case BAD_MASKS, SOME_BAD_MASKS, EMPTY_NOTES, TAKES_TURNS, SPARES_TRIALS ->
              run.members() / 10;
          default -> 0;
        };
    assertAtMost(fetches, run.count(Count.FETCHES));
    assertAtMost(180_000, run.waited("all", 1));
  }

  @ParameterizedTest
  @EnumSource(names = {"BAD_MASKS", "EMPTY_NOTES", "BAD_SEALS", "HOLDS_COMMITS", "HOLDS_RESPONDS"})
  void aCrudeLieCostsLittleWait(AuthorityLie lie) {

    assertAtMost(400, Crowd.run(Runs.withThreeLiars(lie)).waited("all", 0.99));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 150, LingerRule.SHORT - 25, 250, 500})
  void threeSlowAuthoritiesAndReplicasAddLittleToTheWait(int lag) {
    Setting setting = Runs.small().arrive(40, 150);
    setting.reading = 10_000;
    ObjIntConsumer<Crowd> slow = Scenarios.harm(machine -> machine.lag = lag);
    setting.at(10, crowd -> IntStream.of(5, 6, 7).forEach(j -> slow.accept(crowd, j)));
    CrowdFigures run = Crowd.run(setting.window("first", 10, 15).window("later", 15, 60));
    // With nobody slow it is about 100 ms. Those who are not yet found late are waited for.
    assertAtMost(120 + lag, run.waited("first", 0.99));
    assertAtMost(lag < CastingLimits.LATE ? 120 + lag : 200, run.waited("later", 0.99));
    assertEquals(
        0, run.count(lag < LingerRule.SHORT ? Count.ABSENT_SLOTS : Count.HEALTHY_ABSENT_SLOTS));
  }

  @Test
  void trialOrdersSpareMembersTheSearchForWithheldNotes() {
    Setting untried = Runs.withThreeLiars(AuthorityLie.EMPTY_NOTES).with(Variant.NO_TRIALS);
    assertAtLeast(1, Crowd.run(untried).perBallot(Count.FETCHES));
    CrowdFigures tried = Crowd.run(Runs.withThreeLiars(AuthorityLie.EMPTY_NOTES));
    // A few members open before the first trial.
    assertAtMost(tried.members() / 20, tried.count(Count.FETCHES));
  }

  @Test
  void aSealerCannotHoldHerPostWithAQuote() {
    assertAtMost(3_000, Crowd.run(Runs.withThreeLiars(AuthorityLie.HOLDS_POSTS)).waited("all", 1));
  }

  @Test
  void noLoadLeavesAMaskOutThoughSpeedsDiffer() {
    CrowdFigures run = Crowd.run(Runs.storm(2, 12).at(0, Scenarios::makeUnequal));
    assertAtLeast(0.6, run.shareOfCapacity(2, 12));
    assertEquals(0, run.count(Count.ABSENT_SLOTS));
  }

  @Test
  void aCrowdOfStrangersKeepsNoFrameWaiting() {
    var speeds = List.of(1.08, 0.64, 1.41, 1.47, 1.07, 0.92, 0.75).iterator();
    CrowdFigures run =
        Crowd.run(
            Runs.storm(3, 25).at(0, crowd -> crowd.vary(machine -> machine.speed = speeds.next())));
    assertEquals(0, run.count(Count.ABSENT_SLOTS) + run.count(Count.FETCHES));
    assertAtLeast(0.45, run.shareOfCapacity(5, 25));
  }

  @Test
  void serversHardlyWorkForMembersWhoHaveLeft() {
    assertTrue(Crowd.run(Runs.outage(3_000, 15)).perBallot(Count.DEAD_OPENS) < 0.01);
  }

  @Test
  void peersThatAnswerJustInTimeDoNotShutTheGate() {
    Setting late = Runs.storm(1.5, 24);
    late.at(
        0, crowd -> IntStream.of(5, 6, 7).forEach(j -> crowd.tell(j, AuthorityLie.JUST_IN_TIME)));
    // Their first answers come after 7 s, and so every receipt does.
    CrowdFigures healthy = Crowd.run(Runs.storm(1.5, 17));
    CrowdFigures lied = Crowd.run(late);
    for (int until : new int[] {7, 17}) {
      assertAtLeast(0.95 * healthy.shareOfCapacity(2, until), lied.shareOfCapacity(9, until + 7));
    }
  }

  @Test
  void oneReplicaProvesTheCloseWhenEveryAuthorityIsOff() {
    Setting setting = Runs.small().arrive(5, 100).at(0, Crowd::close);
    setting.reading = 0;
    setting.at(0, crowd -> IntStream.rangeClosed(1, 7).forEach(crowd::kill));
    CrowdFigures run = Crowd.run(setting);
    assertEquals(0, run.lost());
    assertAtMost(run.members(), run.count(Count.DIRECT_ASKS));
    assertAtMost(60_000, run.lastAnswer());
  }

  @Test
  void thoseInTheLineAreToldOfTheCloseAtOnce() {
    Setting setting = Runs.small().arrive(2, 2 * Runs.small().capacity()).at(2, Crowd::close);
    setting.reading = 0;
    CrowdFigures run = Crowd.run(setting.window("all", 0, 2));
    assertEquals(0, run.lost());
    assertTrue(run.receipts() > 0 && run.receipts() < run.members());
    // Only a member whose ballot is in doubt asks replicas, and only f + 1 of them.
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
    CrowdFigures run = Crowd.run(Scenarios.closeWithThreeSilent(setting, 45));
    assertEquals(0, run.lost());
    assertAtMost(45_000 + 60_000, run.lastAnswer());
  }

  @ParameterizedTest
  @CsvSource({
    "false, 2500, 150, 73",
    "true, 2500, 150, 73",
    "false, 5000, 700, 80",
    "true, 5000, 700, 85"
  })
  void tenMinutesWithNoQuorumOrFourDownCostFewConnections(
      boolean fourDown, int members, int sockets, int most) {
    Setting setting = Runs.outage(members, 600);
    setting.sockets = sockets;
    if (fourDown) {
      setting.at(0, Scenarios::toggleFour).at(600, Scenarios::toggleFour);
    }
    CrowdFigures run = Crowd.run(setting);
    assertEquals(0, run.lost());
    assertAtMost(most, run.mostConnectionsInTenMinutes());
  }

  @Test
  void aCloseAfterALongOutageReachesEveryoneInTwoMinutesWithThreeOfEachKindSilent() {
    Setting setting = Scenarios.setting("close-after-outage", Runs.small());
    setting.phases.clear();
    CrowdFigures run = Crowd.run(setting.arrive(20, 100));
    assertEquals(0, run.lost());
    assertAtMost(300_000 + 120_000, run.lastAnswer());
  }

  @Test
  void threeSealersThatHoldHerAfterAnOutageDoNotCostHerTheVote() {
    Setting setting = Scenarios.setting("held-opens-at-deadline", Runs.small());
    setting.phases.clear();
    CrowdFigures run = Crowd.run(setting.arrive(20, 100));
    assertEquals(run.members(), run.receipts());
  }

  @Test
  void thoseWhomOverloadedServersDidNotGreetInTimeVoteInTheGracePeriod() {
    Setting setting = Scenarios.burst(Runs.small(), 3, 3);
    setting.deadline = 3_000;
    setting.grace = 90_000;
    CrowdFigures run = Crowd.run(setting);
    assertAtLeast(3_000, run.waited("all", 0.99));
    assertEquals(run.members(), run.receipts());
  }

  @Test
  void aLatecomerAtAnIdleServiceIsRefused() {
    Setting setting = Runs.small().arrive(5, 0).arrive(5, 10);
    setting.reading = 0;
    setting.deadline = 4_000;
    setting.grace = 60_000;
    CrowdFigures run = Crowd.run(setting);
    assertTrue(run.members() > 0);
    assertEquals(0, run.receipts());
    assertEquals(0, run.lost());
  }

  @Test
  void aBacklogThatOverflowsTheSocketsDrainsInOrderAndNobodyOversleeps() {
    Setting setting = Runs.outage(15_000, 20);
    setting.sockets = 1_000;
    CrowdFigures run = Crowd.run(setting);
    assertEquals(0, run.lost());
    assertAtMost(23_000, run.firstReceiptFrom(20_000));
    assertAtLeast(0.8, run.shareOfCapacity(20, 25));
    assertAtLeast(0.99, run.fairlyServed());
    assertAtMost(30_000, run.waited("all", 0.99));
  }

  @Test
  void ballotsThatTheBoardNeverTakesShutNoGate() {
    Setting setting = Runs.small().arrive(20, 300).window("late", 15, 20);
    setting.reading = 0;
    setting.spareShare = 0.3;
    setting.patience = 5_000;
    CrowdFigures run = Crowd.run(setting);
    assertEquals(0, run.lost());
    assertAtMost(1_000, run.waited("late", 1));
  }
}
