package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.voter.visit.NodeConduct.BUSY;
import static org.quorate.voter.visit.NodeConduct.ENDLESS_BEATS;
import static org.quorate.voter.visit.NodeConduct.FALSE_WORDS;
import static org.quorate.voter.visit.NodeConduct.REFUSES;
import static org.quorate.voter.visit.NodeConduct.SILENT;
import static org.quorate.voter.visit.NodeConduct.WELL;
import static org.quorate.voter.visit.PlayedNodes.CLOSED;
import static org.quorate.voter.visit.PlayedNodes.EARLIER;
import static org.quorate.voter.visit.PlayedNodes.RECEIPT;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.testing.Outage;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.PlayedSite.Serves;

/** Her way from a saved ballot to the board's verdict. */
@Tag("simulator")
final class PostTaskTest {
  private static final Peer SEALER = Peer.server(1, 0);

  private final PlayedVisit her = new PlayedVisit(1);

  private long toReplicas() {
    return her.count(request -> !request.to.isAuthority());
  }

  @ParameterizedTest
  @CsvSource({
    "LIGHTS, 0, false",
    "LIGHTS, 3, false",
    "LIGHTS, 3, true",
    "NONE, 0, false",
    "NONE, 3, false",
    "NONE, 3, true"
  })
  void aStalledBoardNeverDrawsHerToTheReplicas(Serves serves, int dead, boolean reloads) {
    her.site.serves = serves;
    her.nodes.conduct =
        (node, _) -> node.isAuthority() && node.number() > 7 - dead ? REFUSES : WELL;
    her.nodes.boardStallsAt = 0;
    her.nodes.boardReturnsAt = 600_000;
    her.castAtOnce();
    for (int time = 20_000; reloads && time < 600_000; time += 20_000) {
      her.after(time, her::reload);
    }
    her.finishBy(reloads ? 613_000 : 601_000, "her receipt");
    assertEquals(0, toReplicas());
    long posts = her.count(it -> it.ask instanceof Ask.Post && it.to.number() <= 7 - dead);
    assertTrue(posts <= 73, posts + " posts");
    assertTrue(her.told.contains(Delay.BOARD_IS_SLOW));
  }

  /** With no lights she would allow a receipt 1.2 s, and might then try the other two first. */
  @ParameterizedTest
  @ValueSource(ints = {70, 150, 300})
  void threeSitesThatFreezeWhileOneHoldsHerPostCostHerUnderASecondAndAQuarter(int after) {
    her.inOrderFrom(1).site.serves = Serves.NONE;
    her.nodes.conduct =
        (node, time) ->
            node.number() <= 3 && her.madeAt >= 0 && time >= her.madeAt + after ? SILENT : WELL;
    her.readAndCast(10_000, 5_000);
    her.finishBy(15_000 + 1_250, "her receipt");
  }

  @ParameterizedTest
  @CsvSource({"LIGHTS", "NONE"})
  void authoritiesThatGreetHerAndIgnoreHerPostDoNotKeepHerFromTheReplicas(Serves serves) {
    her.site.serves = serves;
    her.nodes.authoritiesIgnorePosts = true;
    her.castAtOnce();
    her.finishBy(20_000, "her receipt");
    assertTrue(toReplicas() > 0);
  }

  @Test
  void aBoardThatTheLightsShowToBeSlowGetsNoCopies() {
    her.nodes.boardStallsAt = -10_000;
    her.nodes.boardReturnsAt = 20_000;
    her.castAtOnce();
    her.finishBy(21_000, "her receipt");
    assertEquals(1, her.count(Ask.Post.class));
  }

  /** B680. The first three of each kind that she tries after the outage stay down. */
  @ParameterizedTest
  @CsvSource({"20, false", "27, false", "63, false", "20, true", "27, true", "63, true"})
  void aCarrierHoldsHerWhileReplicasCatchUp(int outage, boolean reloaded) {
    Predicate<Try> isDown = firstThreeOfEachKind();
    her.site.serves = Serves.NONE;
    her.nodes.boardStallsAt = 0;
    her.nodes.boardReturnsAt = 1_000L * (outage + 5);
    her.nodes.conduct = (node, _) -> node.isAuthority() ? WELL : BUSY;
    her.receiver =
        request -> {
          if (her.time < 1_000L * outage || isDown.test(request)) {
            her.after(100, () -> her.lose(request));
          } else {
            her.nodes.receive(request);
          }
        };
    her.postThrough(reloaded ? null : SEALER);
    her.finishBy(1_000L * (outage + 6), "her receipt");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 27, 63})
  void withNoAuthorityADeadReplicaCostsHerASecond(int outage) {
    Predicate<Try> isDown = firstThreeOfEachKind();
    her.site.serves = Serves.NONE;
    her.receiver =
        request -> {
          if (her.time < 1_000L * outage) {
            her.after(100, () -> her.lose(request));
          } else if (!request.to.isAuthority() && !isDown.test(request)) {
            her.nodes.receive(request);
          }
        };
    her.postThrough(SEALER);
    her.finishBy(1_000L * (outage + 5), "her receipt");
  }

  private static Predicate<Try> firstThreeOfEachKind() {
    Set<Peer> down = new HashSet<>();
    return request -> {
      if (down.stream().filter(it -> it.isAuthority() == request.to.isAuthority()).count() < 3) {
        down.add(request.to);
      }
      return down.contains(request.to);
    };
  }

  @Test
  void nodesThatAreBusyGetOneTryOfEachKindInAGap() {
    her.nodes.conduct = (_, _) -> BUSY;
    her.postThrough(SEALER);
    her.pass(600_000);
    assertTrue(her.sent.size() <= 2 * 73, her.sent.size() + " requests");
  }

  private long copiesAtReplicas() {
    return her.open.stream()
        .filter(it -> !it.to.isAuthority() && it.ask instanceof Ask.Post)
        .count();
  }

  @Test
  void replicasThatHoldHerPostHaveTwoCopiesAtMost() {
    her.nodes.conduct = (node, _) -> node.isAuthority() ? REFUSES : ENDLESS_BEATS;
    her.postThrough(SEALER);
    for (int second = 0; second < 600; second++) {
      her.pass(1_000);
      assertTrue(copiesAtReplicas() <= 2, copiesAtReplicas() + " copies");
    }
    assertTrue(toReplicas() >= 10);
  }

  @Test
  void onceACarrierHoldsHerSheKeepsToHerPace() {
    her.nodes.conduct = (node, _) -> node.isAuthority() ? ENDLESS_BEATS : REFUSES;
    her.postThrough(SEALER);
    her.pass(600_000);
    assertTrue(her.sent.size() <= 73, her.sent.size() + " requests");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void silentNodesHoldSixCopiesAtMostAndReplicasTwo(boolean isDirect) {
    her.nodes.conduct = (_, _) -> SILENT;
    if (isDirect) {
      her.postTo(1);
    } else {
      her.postThrough(SEALER);
    }
    for (int second = 1; second <= 60; second++) {
      her.pass(1_000);
      assertTrue(her.open.stream().filter(it -> it.ask instanceof Ask.Post).count() <= 6);
      assertTrue(copiesAtReplicas() <= 2, copiesAtReplicas() + " copies");
      assertTrue(second < 13 || toReplicas() >= 4);
    }
  }

  @Test
  void onceFourAuthoritiesReachNoReplicaSheAsksOneAtOnceAndLeavesThemHerPost() {
    her.receiver = request -> her.ack(request, !request.to.isAuthority());
    her.postThrough(SEALER);
    her.pass(0);
    assertEquals(
        List.of(true, true, true, true, false),
        her.open.stream().map(it -> it.to.isAuthority()).toList());
  }

  /** The other authorities and three replicas refuse her connection at once. */
  @Test
  void aSealerThatHoldsHerPostDoesNotKeepItFromTheFourthReplica() {
    her.site.serves = Serves.NONE;
    her.receiver =
        request -> {
          if (request.to.equals(SEALER)) {
            her.ack(request, true);
          } else if (request.to.isAuthority() || toReplicas() <= 3) {
            her.lose(request);
          } else {
            her.nodes.receive(request);
          }
        };
    her.postThrough(SEALER);
    her.finishBy(25_000, "her receipt");
  }

  /**
   * B950. Three replicas are gone, each other has a worker that answers, and no authority does, so
   * there are no lights.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whicheverWorkersAreDownSheGetsTheBoardsWord(boolean looksUp) {
    int seed = 0;
    for (Outage outage : Outage.all(10, 3)) {
      for (int member = 0; member < 10; member++) {
        PlayedVisit one = new PlayedVisit(seed++);
        one.nodes.workersEach = outage.processes();
        one.nodes.conduct =
            (node, _) ->
                node.isAuthority()
                    ? SILENT
                    : FailingNodesTest.conduct(outage.of(node.number(), node.index()));
        if (looksUp) {
          one.lookUp(1);
        } else {
          one.postThrough(null);
        }
        one.finishBy(outage.processes() <= 3 ? 10_000 : 20_000, outage);
      }
    }
  }

  @Test
  void thatSheHasNotVotedTakesFourReplicas() {
    her.lookUp(1);
    her.finishBy(1_000, "their word");
    assertNull(her.verdict);
    assertEquals(4, her.sent.stream().map(it -> it.request().to).distinct().count());
  }

  @Test
  void threeReplicasAndEveryAuthorityCannotRefuseHerBallot() {
    her.nodes.conduct = (node, _) -> node.isAuthority() || node.number() <= 3 ? FALSE_WORDS : WELL;
    her.postThrough(SEALER);
    her.finishBy(3_000, "her receipt");
    assertEquals(RECEIPT, her.verdict);
  }

  @Test
  void fourReplicasCan() {
    her.nodes.conduct = (_, _) -> FALSE_WORDS;
    her.postThrough(SEALER);
    her.finishBy(2_000, "their word");
    assertInstanceOf(Verdict.Invalid.class, her.verdict);
  }

  @Test
  void replicasWordsOfTheCloseOutlastAReload() {
    her.receiver = _ -> {};
    for (int replica = 1; replica <= 4; replica++) {
      assertNull(her.verdict);
      her.postTo(replica);
      her.pass(100);
      her.answer(her.last(), new Answer.Refused(CLOSED));
      her.leave();
      her.pass(2L * MemberTimes.LONGEST_GAP);
    }
    assertEquals(CLOSED, her.verdict);
  }

  @Test
  void oneTryAfterALongWaitGathersTheReplicasWordOfTheClose() {
    her.nodes.closedAt = 0;
    her.nodes.conduct = (node, time) -> node.isAuthority() || time < 300_000 ? BUSY : WELL;
    her.postTo(1);
    her.finishBy(300_000 + MemberTimes.LONGEST_GAP + 1_000, "their word");
    assertEquals(CLOSED, her.verdict);
  }

  @Test
  void reloadsDoNotSendHerBackToASilentReplica() {
    her.nodes.conduct = (_, _) -> SILENT;
    for (int second = 0; toReplicas() < 10; second++) {
      her.postTo(1 + second % 2);
      her.pass(1_000);
      her.leave();
    }
    assertEquals(10, her.sent.stream().limit(10).map(it -> it.request().to).distinct().count());
  }

  /** Every node holds her post. */
  @Test
  void reloadsWhileSheWaitsForHerReceiptDoNotHastenHerTries() {
    her.nodes.conduct = (_, _) -> ENDLESS_BEATS;
    while (her.time < 600_000) {
      her.postThrough(null);
      her.pass(15_000);
      her.leave();
    }
    int most = 7 + 600_000 / (MemberTimes.LONGEST_GAP / 8 * 7);
    assertTrue(her.sent.size() <= most, her.sent.size() + " tries");
  }

  /** Her open requests share one link, which may be down at first. */
  @ParameterizedTest
  @CsvSource({
    "40000, 64, 0, 15000",
    "65535, 64, 0, 20000",
    "65535, 48, 0, 20000",
    "43000, 128, 10000, 20000",
    "65535, 64, 60000, 75000",
    "65535, 10000, 60000, 61000"
  })
  void oneCopyOfALargeBallotArrives(int bytes, int kbitPerSecond, int downUntil, int limit) {
    for (boolean hasSealer : List.of(true, false)) {
      PlayedVisit one = new PlayedVisit(bytes);
      one.ballotBytes = bytes;
      one.site.serves = Serves.NONE;
      one.receiver = _ -> {};
      one.postThrough(hasSealer ? SEALER : null);
      one.pass(downUntil);
      Map<Try, Double> sent = new HashMap<>();
      while (one.endedAt < 0) {
        assertTrue(one.time < limit, () -> "no copy has arrived\n" + one.trace.tail());
        one.pass(100);
        List<Try> open = List.copyOf(one.open);
        for (Try request : open) {
          boolean isPost = request.ask instanceof Ask.Post;
          double share = 100 * kbitPerSecond / 8.0 / open.size();
          if (sent.merge(request, share, Double::sum) >= (isPost ? bytes : 2_000)) {
            one.answer(request, new Answer.Settled(isPost ? RECEIPT : EARLIER));
          }
        }
      }
      assertEquals(RECEIPT, one.verdict, "only her post settles it");
    }
  }
}
