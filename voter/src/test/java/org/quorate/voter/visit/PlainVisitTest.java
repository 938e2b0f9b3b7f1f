package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.voter.visit.NodeConduct.REFUSES;
import static org.quorate.voter.visit.NodeConduct.WELL;
import static org.quorate.voter.visit.PlayedNodes.EARLIER;
import static org.quorate.voter.visit.PlayedNodes.RECEIPT;
import static org.quorate.voter.visit.PlayedVisit.NO;
import static org.quorate.voter.visit.PlayedVisit.YES;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.PlayedSite.Serves;

/** What a member sends, and is told, when no node fails. */
@Tag("simulator")
final class PlainVisitTest {
  private final PlayedVisit her = new PlayedVisit(1);

  @Test
  void atAPeakSheConnectsOnceNearTheEndAndMakesFourRequests() {
    her.readAndCast(25_000, 5_000);
    her.pass(22_999);
    assertEquals(0, her.sent.size());
    assertEquals(1, her.lightReads);
    her.finishBy(30_400, "her receipt");
    assertEquals(List.of("Open", "Commit", "Respond", "Post"), kinds());
    assertEquals(1, her.nodes.dials);
    assertEquals(RECEIPT, her.verdict);
    assertEquals(List.of(), her.told);
  }

  @ParameterizedTest
  @CsvSource({"LIGHTS, true", "NONE, false", "HANGS, false"})
  void withQuietLightsOrNoneSheLearnsOfAnEarlierVoteOnArrival(Serves serves, boolean quiet) {
    her.site.serves = serves;
    her.site.isQuiet = quiet;
    her.nodes.hasVoted = true;
    her.readAndCast(25_000, 5_000);
    her.finishBy(serves == Serves.HANGS ? 5_300 : 300, "her earlier vote");
    assertEquals(EARLIER, her.verdict);
  }

  @Test
  void atAPeakSheIsNotCheckedUntilHerOpenWhichComesBeforeHerReview() {
    her.readAndCast(25_000, 5_000);
    her.pass(23_000);
    assertFalse(her.isChecked);
    her.awaitBy(() -> her.isChecked, 24_000, "the look-up");

    PlayedVisit again = new PlayedVisit(2);
    again.nodes.hasVoted = true;
    again.readAndCast(25_000, 5_000);
    again.finishBy(24_000, "her earlier vote");
    assertEquals(EARLIER, again.verdict);
  }

  @Test
  void herButtonAsksAtOnceAndSheGoesOnAskingUntilTheBoardHasAnswered() {
    her.nodes.boardStallsAt = 0;
    her.nodes.boardReturnsAt = 20_000;
    her.nodes.hasVoted = true;
    her.arrive();
    her.pass(1_000);
    her.pressLookUp();
    her.pass(19_000);
    assertTrue(her.count(Ask.Hello.class) > 1);
    assertFalse(her.isChecked);
    her.finishBy(32_500, "her earlier vote");
  }

  @Test
  void lightsThatFailWhileSheReadsBringNoHello() {
    her.readAndCast(100_000, 5_000);
    her.pass(1_000);
    her.site.serves = Serves.NONE;
    her.finishBy(105_400, "her receipt");
    assertEquals(0, her.count(Ask.Hello.class));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inABacklogSheWaitsAtHomeAndThenKeepsHerOnePlaceInTheLine(boolean reloads) {
    her.nodes.behind = _ -> 90_000;
    her.nodes.line = _ -> 6_000;
    her.castAtOnce();
    for (int time = 20_000; reloads && time < 90_000; time += 20_000) {
      her.after(time, her::reload);
    }
    her.pass(89_000);
    assertEquals(0, her.sent.size());
    assertEquals(Set.of(Delay.IN_LINE), Set.copyOf(her.told));
    her.finishBy(99_000, "her receipt");
    assertEquals(1, her.nodes.dials);
    assertEquals(Try.Way.IN_LINE, her.sent.getFirst().request().way);
  }

  @Test
  void aCrowdThatTheLightsDoNotShowYetCostsHerOneMoreConnection() {
    her.nodes.line = time -> time >= 5_000 ? 8_000 : 0;
    her.pass(5_000);
    her.castAtOnce();
    her.receiver =
        request ->
            her.after(
                request.way == Try.Way.CONNECTED ? 0 : 8_000, () -> her.nodes.receive(request));
    her.finishBy(16_000, "her receipt");
    assertEquals(2, her.count(Ask.Open.class));
  }

  @Test
  void ifHerSealerDiesInABacklogSheKeepsHerPlace() {
    her.inOrderFrom(1).nodes.behind = _ -> 90_000;
    her.nodes.conduct = (node, time) -> node.number() == 1 && time > 95_000 ? REFUSES : WELL;
    her.readAndCast(2_000, 200_000);
    her.after(100_000, () -> her.review(NO));
    her.awaitBy(() -> her.count(Ask.Respond.class) == 2, 103_000, "her second seal");
  }

  @ParameterizedTest
  @CsvSource({"2000, 1", "10000, 2", "25000, 4"})
  void withNoLightsALineCostsHerFewConnections(int line, int most) {
    her.site.serves = Serves.NONE;
    her.nodes.line = _ -> line;
    her.arrive();
    her.review(YES);
    her.after(line + 1_000, () -> her.cast(YES));
    her.finishBy(line + 2_000, "her receipt");
    assertTrue(her.nodes.dials <= most, her.nodes.dials + " connections");
  }

  @Test
  void aSealedBallotWaitsForCastHoweverLongSheReviews() {
    her.arrive();
    her.review(YES);
    her.pass(3_600_000);
    assertEquals(-1, her.madeAt);
    assertTrue(her.lightReads < 160, her.lightReads + " reads of the lights");
    her.cast(YES);
    assertEquals(3_600_000, her.madeAt);
    assertEquals(List.of("Open", "Commit", "Respond"), kinds());
  }

  /** {@link PlayedVisit} checks whose answers the ballot holds. */
  @Test
  void wheneverSheChangesHerAnswersTheBallotHoldsTheLast() {
    for (int at = 0; at < 900; at += 10) {
      PlayedVisit one = new PlayedVisit(at);
      one.arrive();
      one.review(YES);
      one.after(at, () -> one.cast(NO));
      one.after(at + 10, () -> one.review(YES));
      one.finishBy(at + 1_000, "a change at " + at);
      assertEquals(1, one.nodes.dials);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sheTriesAtOnceWhenSheIsBackOnlineAndMeanwhileBlamesNoServer(boolean isTold) {
    her.isOffline = true;
    her.castAtOnce();
    her.pass(100_000);
    assertEquals(Set.of(Delay.NO_CONNECTION), Set.copyOf(her.told));
    her.isOffline = false;
    if (isTold) {
      her.comeOnline();
    }
    her.finishBy(isTold ? 101_000 : 102_000, "her receipt");
  }

  @Test
  void backOnlineSheCountsOnNothingThatSheSentBefore() {
    her.receiver = _ -> {};
    her.site.serves = Serves.NONE;
    her.castAtOnce();
    her.pass(100_000);
    her.receiver = her.nodes::receive;
    her.comeOnline();
    her.finishBy(101_000, "her receipt");
  }

  @Test
  void withNoLightsEachLaterRoundGoesToAnotherServer() {
    her.site.serves = Serves.NONE;
    her.nodes.serversEach = 3;
    her.receiver = her::lose;
    her.castAtOnce();
    her.pass(300_000);
    assertEquals(
        21,
        her.sent.stream().map(it -> it.request().to).filter(Peer::isAuthority).distinct().count());
  }

  private List<String> kinds() {
    return her.sent.stream().map(it -> it.request().ask.getClass().getSimpleName()).toList();
  }
}
