package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.voter.visit.NodeConduct.DAWDLES;
import static org.quorate.voter.visit.NodeConduct.WELL;
import static org.quorate.voter.visit.PlayedNodes.RECEIPT;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.PlayedSite.Claim;
import org.quorate.voter.visit.PlayedSite.Serves;

/** Three authorities and three replicas lie, in what they answer and in their lights. */
@Tag("simulator")
final class LyingNodesTest {
  private static final int SEEDS = 60;

  /** Her first three sealers lie, unless the seed is odd. */
  private static PlayedVisit among(NodeConduct lie, int seed) {
    PlayedVisit her = new PlayedVisit(seed);
    her.nodes.conduct = (node, _) -> node.number() <= 3 ? lie : WELL;
    return seed % 2 == 0 ? her.inOrderFrom(1) : her;
  }

  @ParameterizedTest
  @EnumSource(NodeConduct.class)
  void withLightsThreeLiarsInARowCostAReviewerAFewSeconds(NodeConduct lie) {
    for (Claim claim : Claim.values()) {
      for (int seed = 0; seed < SEEDS; seed++) {
        PlayedVisit her = among(lie, seed);
        her.site.liarsClaim = claim;
        her.readAndCast(10_000, 5_000);
        her.finishBy(15_000 + (lie == DAWDLES ? 6_000 : 5_000), claim + ", seed " + seed);
        assertIsSound(her, claim + ", seed " + seed);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(NodeConduct.class)
  void whateverTheSiteServesSheGetsHerReceipt(NodeConduct lie) {
    for (Serves serves : Serves.values()) {
      for (Claim claim : Claim.values()) {
        for (int seed = 0; seed < 10; seed++) {
          PlayedVisit her = among(lie, seed);
          her.site.serves = serves;
          her.site.liarsClaim = claim;
          her.castAtOnce();
          String what = serves + ", " + claim + ", seed " + seed;
          her.finishBy(serves == Serves.REPLAYS ? 120_000 : 20_000, what);
          assertIsSound(her, what);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(NodeConduct.class)
  void inABacklogEachLiarCostsHerAboutHalfAMinuteAtMost(NodeConduct lie) {
    for (Claim claim : Claim.values()) {
      for (int seed = 0; seed < 10; seed++) {
        PlayedVisit her = among(lie, seed);
        her.site.liarsClaim = claim;
        her.nodes.line = _ -> 5_000;
        her.nodes.behind = _ -> 60_000;
        her.castAtOnce();
        her.finishBy(60_000 + 5_000 + 3 * 36_000, claim + ", seed " + seed);
        assertIsSound(her, claim + ", seed " + seed);
      }
    }
  }

  /** Liars who claim to be idle, and serve her well, may have their three sevenths and no more. */
  @ParameterizedTest
  @CsvSource({"0, 0, LIGHTS", "5000, 60000, LIGHTS", "0, 0, NONE", "0, 0, WITHHOLDS"})
  void goodLightsDrawNobody(int line, int behind, Serves serves) {
    int members = 1_400;
    int atLiars = 0;
    for (int seed = 0; seed < members; seed++) {
      PlayedVisit her = new PlayedVisit(seed);
      her.nodes.conduct = (node, _) -> node.number() <= 3 ? NodeConduct.BAD_RELAY : WELL;
      her.site.liarsClaim = Claim.IDLE;
      her.site.serves = serves;
      her.nodes.line = _ -> line;
      her.nodes.behind = _ -> behind;
      her.readAndCast(3_000, 5_000);
      her.awaitBy(() -> her.count(Ask.Open.class) > 0, 70_000, "her open");
      atLiars += her.last().to.number() <= 3 ? 1 : 0;
    }
    assertEquals(3 * members / 7.0, atLiars, 60);
  }

  /** Faults come and go on any node, and three authorities lie throughout. Then the faults end. */
  @Test
  void afterAnyMixOfFaultsSheGetsHerReceipt() {
    for (int seed = 0; seed < 1_500; seed++) {
      PlayedVisit her = MakeVisitTraces.drawn(seed);
      her.finishBy(MakeVisitTraces.FAULTS_END + 90_000, "seed " + seed);
      assertEquals(RECEIPT, her.verdict, "seed " + seed);
    }
  }

  private static void assertIsSound(PlayedVisit her, String what) {
    assertEquals(RECEIPT, her.verdict, what);
    assertTrue(her.escrowed.stream().allMatch(j -> j <= 3), what + ": " + her.escrowed);
    assertEquals(
        0, her.count(request -> !request.to.isAuthority()), what + " drew her to a replica");
    List<Delay> untrue =
        List.of(
            Delay.AUTHORITIES_SAY_EARLY, Delay.AUTHORITIES_SAY_CLOSED, Delay.CODE_NOT_RECOGNISED);
    assertTrue(Collections.disjoint(untrue, her.told), what + ": " + her.told);
  }
}
