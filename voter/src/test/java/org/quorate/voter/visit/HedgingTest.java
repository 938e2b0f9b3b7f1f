package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.voter.visit.MemberTimes.ACK;
import static org.quorate.voter.visit.MemberTimes.QUICK_STEP;
import static org.quorate.voter.visit.MemberTimes.RECEIPT;
import static org.quorate.voter.visit.NodeConduct.ENDLESS_BEATS;
import static org.quorate.voter.visit.NodeConduct.SILENT;
import static org.quorate.voter.visit.NodeConduct.WELL;
import static org.quorate.voter.visit.PlayedVisit.ROUND_TRIP;
import static org.quorate.voter.visit.PlayedVisit.YES;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.PlayedSite.Claim;

/** When a member turns to other servers at once, and when she must not. */
@Tag("simulator")
final class HedgingTest {
  private static final int MISSED_ACK = ROUND_TRIP + ACK;
  private static final int MISSED_FIRST_ACK = 3 * ROUND_TRIP + ACK;

  private final PlayedVisit her = new PlayedVisit(1).inOrderFrom(1);
  private int seen;

  /** She has read the lights. */
  private void read() {
    her.arrive();
    her.pass(1_000);
  }

  private void seal() {
    read();
    her.review(YES);
    her.pass(5_000);
    assertAsked("Open", "Commit", "Respond");
  }

  /** No node answers by itself from now on. */
  private void castInSilence() {
    her.receiver = _ -> {};
    her.cast(YES);
  }

  @Test
  void aMissedAckWarmsThreeCarriersAndSendsTheBoardOneMoreCopy() {
    seal();
    castInSilence();
    her.pass(MISSED_ACK - 1);
    assertAsked("Post");
    her.receiver = her.nodes::receive;
    her.pass(1);
    assertAsked("Hello", "Hello", "Hello");
    her.finishBy(her.time + 540, "her receipt");
    assertAsked("Post");
  }

  @Test
  void anAckThatComesWhileSheDialsCallsTheHedgeOffAndLeavesHerAnother() {
    seal();
    castInSilence();
    her.pass(0);
    Try post = her.last();
    her.pass(3L * ROUND_TRIP);
    her.ack(post, true);
    assertAsked("Post", "Hello", "Hello", "Hello");
    assertEquals(List.of(post), List.copyOf(her.open));
    her.pass(RECEIPT);
    assertAsked("Post");
  }

  @Test
  void whicheverTwoOthersHaveFailedWithHerSealerNoneIsWaitedOut() {
    for (int seed = 0; seed < 100; seed++) {
      PlayedVisit one = new PlayedVisit(seed).inOrderFrom(1);
      one.nodes.conduct = (node, time) -> node.number() <= 3 && time >= 5_000 ? SILENT : WELL;
      one.readAndCast(0, 5_000);
      one.finishBy(5_000 + MISSED_ACK + 540, "seed " + seed);
    }
  }

  @Test
  void onceTheLightsShowWhoIsOutOneMoreTryIsEnough() {
    seal();
    her.nodes.conduct = (node, time) -> node.number() <= 3 && time >= 6_000 ? SILENT : WELL;
    her.pass(4_000);
    her.cast(YES);
    her.finishBy(her.time + 480, "her receipt");
    assertAsked("Post", "Post");
  }

  @Test
  void aPostThatIsHeldOnTheWordOfThreeGoesToAnotherCarrier() {
    her.nodes.conduct = (node, _) -> node.number() >= 5 ? NodeConduct.BAD_RELAY : WELL;
    her.site.liarsClaim = Claim.DOOM;
    seal();
    her.receiver = request -> her.ack(request, true);
    her.cast(YES);
    her.pass(RECEIPT);
    assertAsked("Post", "Post");
  }

  @Test
  void aSealerThatDiedWhileSheReadCostsHerNothingAfterCast() {
    read();
    her.receiver = _ -> {};
    her.nearEnd();
    her.pass(1_000);
    assertAsked("Open");
    her.cast(YES);
    assertAsked("Open");
    her.pass(MISSED_FIRST_ACK);
    assertAsked("Open");
    assertEquals(3, her.sent.stream().map(it -> it.request().to).distinct().count());
  }

  /** Her open takes 80 ms beyond the way, and so much more. */
  @ParameterizedTest
  @ValueSource(ints = {0, 250, 1_000})
  void afterCastAStepHasTwiceAsLongAsHerSealersSlowestAnswer(int slower) {
    read();
    her.nodes.stepTakes += slower;
    her.nearEnd();
    her.pass(2_000);
    castInSilence();
    int allowed = ROUND_TRIP + Math.clamp(2L * (80 + slower), QUICK_STEP, MemberTimes.STEP);
    her.pass(allowed - 1);
    assertAsked("Open", "Commit");
    her.pass(1);
    assertAsked("Open");
  }

  @Test
  void untilSheHasAWordSheTriesOneServerAtATime() {
    read();
    castInSilence();
    her.pass(MISSED_FIRST_ACK - 1);
    assertAsked("Open");
    her.pass(MemberTimes.LIGHTS_LAG);
    assertAsked("Open");
  }

  @Test
  void inACrowdSheTriesOneCarrierAtATime() {
    her.nodes.line = _ -> 300;
    seal();
    castInSilence();
    her.pass(MISSED_ACK + 600 - 1);
    assertAsked("Post");
    her.pass(1);
    assertAsked("Post");
  }

  @Test
  void threeSealersThatClaimALineAloneDoNotKeepHer() {
    her.nodes.conduct = (node, _) -> node.number() <= 3 ? ENDLESS_BEATS : WELL;
    her.site.liarsClaim = Claim.DOOM;
    read();
    her.cast(YES);
    her.awaitBy(() -> her.madeAt >= 0, 1_000 + 3 * 450, "her ballot");
  }

  @Test
  void aSealerThatCannotCallOutIsLeftAtItsAck() {
    her.receiver = request -> her.ack(request, false);
    her.castAtOnce();
    her.pass(100);
    assertEquals(4, her.count(Ask.Open.class));
    her.pass(3_000);
    assertEquals(List.of(Delay.TOO_FEW_AUTHORITIES), her.told);
  }

  @Test
  void pressingCastInAProvenLineKeepsHerPlace() {
    her.nodes.line = _ -> 3_000;
    read();
    her.review(YES);
    her.pass(1_000);
    her.cast(YES);
    her.finishBy(5_000, "her receipt");
    assertAsked("Open", "Commit", "Respond", "Post");
  }

  /** B2222. Its peers are too busy to name it yet. */
  @Test
  void inAProvenLineSheLeavesAServerOnceItsLightHasGone() {
    her.nodes.line = _ -> 5_000;
    her.site.namesAfter = 20_000;
    her.nodes.conduct = (node, time) -> node.number() == 1 && time >= 1_000 ? SILENT : WELL;
    read();
    her.cast(YES);
    her.awaitBy(() -> her.count(Ask.Open.class) == 2, 3_500, "her second try");
  }

  @Test
  void aReaderWaitsForASlowHandshakeUntilSheCasts() {
    read();
    her.receiver = _ -> {};
    her.review(YES);
    her.pass(1_900);
    assertAsked("Open");
    her.cast(YES);
    assertTrue(her.count(Ask.Open.class) > 1);
  }

  /** What she has asked since the last call. */
  private void assertAsked(String... kinds) {
    assertEquals(
        List.of(kinds),
        her.sent.stream()
            .skip(seen)
            .map(it -> it.request().ask.getClass().getSimpleName())
            .toList(),
        her.trace::tail);
    seen = her.sent.size();
  }
}
