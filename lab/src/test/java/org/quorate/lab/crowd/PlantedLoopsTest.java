package org.quorate.lab.crowd;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
