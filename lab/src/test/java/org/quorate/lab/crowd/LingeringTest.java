package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.lab.crowd.Runs.assertAtLeast;
import static org.quorate.lab.crowd.Runs.assertAtMost;

import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.lab.crowd.Counts.Count;

/** In version 3 no slow authority holds anyone up, and escrow is rare. All times are virtual. */
@Tag("simulator")
final class LingeringTest {
  /** B15's case. Its own members wait in its line, so the median is what the others' masks cost. */
  @Test
  void anAuthorityThatStaysSlowerThanTheLineHoldsUpNoOtherSealer() {
    Setting setting = Runs.small().arrive(8, Runs.small().capacity() / 2).window("all", 0, 8);
    setting.reading = 0;
    CrowdFigures run = Crowd.run(setting.at(0, crowd -> crowd.harm(7, m -> m.speed = 0.1)));
    assertEquals(run.members(), run.receipts());
    assertEquals(0, run.count(Count.HEALTHY_ABSENT_SLOTS));
    assertAtMost(500, run.waited("all", 0.75));
  }

  @Test
  void aPauseOfThreeSecondsLosesNobodyAndLeavesNoOtherMaskOut() {
    Setting setting = Runs.small().arrive(10, 100);
    setting.reading = 0;
    setting.at(3, crowd -> crowd.harm(7, machine -> machine.pauses++));
    setting.at(6, crowd -> crowd.harm(7, machine -> machine.pauses--));
    CrowdFigures run = Crowd.run(setting);
    assertEquals(run.members(), run.receipts());
    assertEquals(0, run.count(Count.HEALTHY_ABSENT_SLOTS));
  }

  @Test
  void aServerThatStallsInABacklogLeavesNoOtherMaskOut() {
    Setting setting =
        Runs.storm(2, 8)
            .at(5, crowd -> crowd.harm(7, machine -> machine.pauses++))
            .at(6, crowd -> crowd.harm(7, machine -> machine.pauses--));
    assertEquals(0, Crowd.run(setting).count(Count.HEALTHY_ABSENT_SLOTS));
  }

  @Test
  void threeSitesThatPauseAtThePeakCostHerOnlyTheTriesOfThoseSites() {
    Setting setting = Scenarios.far(Runs.small()).arrive(16, 700).window("first", 10, 15);
    setting.reading = 8_000;
    ObjIntConsumer<Crowd> pause = Scenarios.harm(machine -> machine.pauses++);
    setting.at(10, crowd -> IntStream.of(5, 6, 7).forEach(j -> pause.accept(crowd, j)));
    CrowdFigures run = Crowd.run(setting);
    assertEquals(run.members(), run.receipts());
    assertEquals(0, run.count(Count.HEALTHY_ABSENT_SLOTS) + run.count(Count.FETCHES));
    assertAtMost(2_000, run.waited("first", 0.99));
    assertAtMost(3_000, run.waited("first", 1));
  }

  /** B2821. */
  @Test
  void threeSitesThatAreNearlyASecondLateSendNoCrowdToHelpers() {
    CrowdFigures run = Crowd.run(Scenarios.setting("far-three-slow-950", Runs.small()));
    assertEquals(0, run.lost());
    assertAtMost(run.receipts() / 100, run.count(Count.FETCHES));
    assertAtMost(5_000, run.waited("fault", 0.99));
  }

  @Test
  void threeHealthyAuthoritiesThatAreFurtherAwayAreNeverLeftOut() {
    Setting setting = Scenarios.further(Runs.small(), 5, 6, 7);
    setting.phases.clear();
    CrowdFigures run = Crowd.run(setting.arrive(10, 700));
    assertEquals(run.members(), run.receipts());
    assertEquals(0, run.count(Count.ABSENT_SLOTS));
  }

  @Test
  void peersThatAnswerLateDoNotShutTheGateOrHoldBackOneReceipt() {
    assertLatePeersCostLittle(Runs.storm(1.5, 10).with(Variant.FREE_ESCROW), 10);
  }

  @Test
  void theirEscrowCostsAFullServiceUnderATwentiethOfItsReceipts() {
    assertLatePeersCostLittle(Runs.storm(1.5, 10), 10);
    assertLatePeersCostLittle(Runs.storm(1.5, 30), 30);
  }

  private static void assertLatePeersCostLittle(Setting late, int seconds) {
    late.at(
        0, crowd -> IntStream.of(5, 6, 7).forEach(j -> crowd.tell(j, AuthorityLie.JUST_IN_TIME)));
    CrowdFigures lied = Crowd.run(late);
    assertTrue(lied.count(Count.ABSENT_SLOTS) > 0);
    assertAtLeast(
        0.95 * Crowd.run(Runs.storm(1.5, seconds)).shareOfCapacity(2, seconds),
        lied.shareOfCapacity(2, seconds));
  }
}
