package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.quorate.lab.crowd.Counts.Count;

/** Each loop that made version 0.3.0 collapse breaks a bound that the product keeps. */
@Tag("simulator")
final class PlantedLoopsTest {
  @Test
  void answeringSlownessWithNewConnections() {
    assertFinds(Variant.NO_BUDGET, () -> Runs.outage(100, 600), run -> run.mostConnections() <= 66);
  }

  @Test
  void payingForAHandshakeBeforeRefusingHer() {
    assertFinds(
        Variant.PAYS_FOR_EVERY_HANDSHAKE,
        () -> Runs.storm(3, 5),
        run -> run.shareOfCapacity(1, 5) >= 0.4);
  }

  @Test
  void fallBacksThatUndoTheRelay() {
    assertFinds(
        Variant.HEDGES_POSTS, () -> Runs.outage(300, 15), run -> run.mostConnections() <= 7);
  }

  @Test
  void workingForMembersWhoHaveLeft() {
    assertFinds(
        Variant.NEVER_CANCELS,
        () -> Runs.outage(3_000, 15),
        run -> run.perBallot(Count.DEAD_OPENS) < 0.01);
  }

  @Test
  void framesThatShareLoopsWithStrangers() {
    Consumer<Crowd> unequal =
        crowd -> {
          var speeds = List.of(1.08, 0.64, 1.41, 1.47, 1.07, 0.92, 0.75).iterator();
          crowd.vary(machine -> machine.speed = speeds.next());
        };
    assertFinds(
        Variant.SHARES_LOOPS,
        () -> Runs.storm(3, 25).at(0, unequal),
        PlantedLoopsTest::keepsUpWithEveryMask);
  }

  private static boolean keepsUpWithEveryMask(CrowdFigures run) {
    return run.count(Count.ABSENT_SLOTS) + run.count(Count.FETCHES) == 0
        && run.shareOfCapacity(5, 25) >= 0.45;
  }

  @Test
  void orderingAllMasksAgainAtCast() {
    assertFinds(
        Variant.ORDERS_AGAIN,
        () -> Runs.withThreeBad(Crowd::kill),
        run -> run.perBallot(Count.MASKS) < 5);
  }

  private static void assertFinds(
      Variant bug, Supplier<Setting> setting, Predicate<CrowdFigures> bound) {
    CrowdFigures product = Crowd.run(setting.get());
    assertTrue(bound.test(product), () -> String.join("\n", product.report()));
    CrowdFigures planted = Crowd.run(setting.get().with(bug));
    assertFalse(bound.test(planted), () -> String.join("\n", planted.report()));
  }
}
