package org.quorate.voter.visit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.voter.visit.NodeConduct.REFUSES;
import static org.quorate.voter.visit.NodeConduct.SILENT;
import static org.quorate.voter.visit.NodeConduct.WELL;
import static org.quorate.voter.visit.PlayedVisit.NO;
import static org.quorate.voter.visit.PlayedVisit.YES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.testing.KnownBug;
import org.quorate.base.testing.Outage;
import org.quorate.boardclient.addresses.Peer;
import org.quorate.boardclient.health.UnfinishedStatus;
import org.quorate.voter.visit.Observer.Delay;
import org.quorate.voter.visit.PlayedSite.Serves;

/** Outages, restarts and starved machines, on her way to a ballot. */
@Tag("simulator")
final class FailingNodesTest {
  /** In ten minutes: six as her gaps grow, and then one every 9 s at most. */
  private static final int MOST_TRIES = 73;

  private final PlayedVisit her = new PlayedVisit(1).inOrderFrom(1);

  private void silenceAll() {
    her.nodes.conduct = (_, _) -> SILENT;
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "REFUSES"})
  void threeSitesThatFailAtAnyMomentCostAReviewerUnderASecondAndAHalf(NodeConduct fault) {
    for (int seed = 0; seed < 700; seed++) {
      PlayedVisit one = new PlayedVisit(seed);
      int failAt = 5_000 + 15 * seed;
      one.nodes.conduct = (node, time) -> node.number() <= 3 && time >= failAt ? fault : WELL;
      one.readAndCast(10_000, 5_000);
      one.finishBy(15_000 + 1_500, "seed " + seed);
      assertEquals(List.of(), one.told, "seed " + seed);
    }
  }

  @Test
  void sitesThatRestartInTurnCostHerUnderFiveSeconds() {
    for (int seed = 0; seed < 700; seed++) {
      PlayedVisit one = new PlayedVisit(seed);
      int shift = 25 * seed;
      one.nodes.conduct =
          (node, time) ->
              Math.floorMod(time + shift - 2_500L * node.number(), 17_500) < 5_000
                  ? node.number() % 2 == 0 ? REFUSES : SILENT
                  : WELL;
      one.readAndCast(3_000, 500);
      one.finishBy(3_500 + 5_000, "seed " + seed);
    }
  }

  /** B1062. Her gaps have grown to 12 s, and the three that stay down may come next. */
  @Test
  void afterALongOutageThreeDeadAuthoritiesCostHerOneGapAtMost() {
    for (int seed = 0; seed < 200; seed++) {
      PlayedVisit one = new PlayedVisit(seed);
      int back = 120_000 + 61 * seed;
      one.nodes.conduct = (node, time) -> time < back || node.number() <= 3 ? SILENT : WELL;
      one.castAtOnce();
      one.finishBy(back + MemberTimes.LONGEST_GAP + 4_000, "seed " + seed);
    }
  }

  @Test
  void withNoLightsTheyCostHerAGapEach() {
    for (int seed = 0; seed < 200; seed++) {
      PlayedVisit one = new PlayedVisit(seed);
      int back = 120_000 + 61 * seed;
      one.site.serves = Serves.NONE;
      one.nodes.conduct = (node, time) -> time < back || node.number() <= 3 ? SILENT : WELL;
      one.castAtOnce();
      one.finishBy(back + UnfinishedStatus.longestSearch(3) + 2_000, "seed " + seed);
    }
  }

  /** B950. Three authorities are gone, and each other has a server that answers. */
  @Test
  void whicheverProcessesAreDownSheHasABallotSealed() {
    sealInEachOutage(Serves.LIGHTS, outage -> outage.processes() <= 3 ? 10_000 : 20_000);
  }

  @Test
  @KnownBug(id = "B2220", failsWith = "not by")
  void withNoLightsSheIsAsQuick() {
    sealInEachOutage(Serves.NONE, outage -> outage.processes() <= 3 ? 10_000 : 20_000);
  }

  @Test
  void withNoLightsSheFindsAServerInHerSecondRound() {
    sealInEachOutage(Serves.NONE, _ -> UnfinishedStatus.longestSearch(7 + 3));
  }

  private static void sealInEachOutage(Serves serves, ToLongFunction<Outage> limit) {
    int seed = 0;
    for (Outage outage : Outage.all(7, 3)) {
      for (int member = 0; member < 7; member++) {
        PlayedVisit one = new PlayedVisit(seed++);
        one.site.serves = serves;
        one.nodes.serversEach = outage.processes();
        one.nodes.conduct =
            (node, _) ->
                node.isAuthority() ? conduct(outage.of(node.number(), node.index())) : SILENT;
        one.castAtOnce();
        one.awaitBy(() -> one.madeAt >= 0, limit.applyAsLong(outage), outage);
      }
    }
  }

  /** B950 as it was found. */
  @ParameterizedTest
  @EnumSource(names = {"SILENT", "REFUSES"})
  void withNoLightsTheSameServerDownEverywhereCostsHerOneTry(NodeConduct fault) {
    for (int seed = 0; seed < 20; seed++) {
      PlayedVisit one = new PlayedVisit(seed);
      one.site.serves = Serves.NONE;
      one.nodes.serversEach = 2;
      one.nodes.conduct = (node, _) -> node.index() == 0 ? fault : WELL;
      one.castAtOnce();
      one.finishBy(2_000, "seed " + seed);
      assertTrue(one.nodes.dials <= 2, one.nodes.dials + " connections");
    }
  }

  @Test
  void aServerThatAnswersInTimeCostsItsSiblingsNothing() {
    her.site.serves = Serves.NONE;
    her.nodes.serversEach = 64;
    her.nodes.line = _ -> 900;
    her.readAndCast(60_000, 5_000);
    her.finishBy(66_000, "her receipt");
    assertEquals(1, her.nodes.dials);
  }

  @Test
  void amongManySilentServersSheHasFewCallsOpen() {
    her.nodes.serversEach = 64;
    silenceAll();
    her.castAtOnce();
    for (int step = 0; step < 6_000; step++) {
      her.pass(100);
      int most = step < 400 ? 2 + 8 : 2 + UnfinishedStatus.PROCESSES_AT_ONCE + 1;
      assertTrue(her.open.size() <= most, her.open.size() + " calls at " + her.time);
    }
  }

  /** The lights prove a line that stands still, and no server ever answers her. */
  @Test
  void sheHasTwoRequestsOutAtMostHoweverLongSheIsHeld() {
    her.nodes.line = _ -> 30_000;
    her.receiver = _ -> {};
    her.castAtOnce();
    for (int second = 0; second < 600; second++) {
      her.pass(1_000);
      assertTrue(her.open.size() <= 2, her.open.size() + " requests out");
    }
    assertTrue(her.sent.size() > 5, "she tried too few servers: " + her.sent.size());
  }

  static NodeConduct conduct(Outage.State state) {
    return NodeConduct.valueOf(state.name());
  }

  /** The officer's close waits for as long as a member may search. */
  @ParameterizedTest
  @CsvSource({"2,0", "2,3", "5,0", "5,3", "30,0", "30,3"})
  void sheReachesTheOneServerOfEachAuthorityThatIsOn(int servers, int off) {
    int rounds = Math.ceilDiv(servers - 1, UnfinishedStatus.PROCESSES_AT_ONCE);
    Random random = new Random(977);
    for (int member = 0; member < 80; member++) {
      PlayedVisit one = new PlayedVisit(member);
      one.site.serves = member < 40 ? Serves.LIGHTS : Serves.NONE;
      long limit = UnfinishedStatus.longestSearch(member < 40 ? 1 : 7 * rounds + off);
      int back = member % 10 == 0 ? 0 : random.nextInt(200_000);
      int on = random.nextInt(servers);
      one.nodes.serversEach = servers;
      one.nodes.conduct =
          (node, time) ->
              time >= back && node.isAuthority() && node.index() == on && node.number() > off
                  ? WELL
                  : SILENT;
      one.castAtOnce();
      one.awaitBy(() -> one.madeAt >= 0, back + limit, "member " + member);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "SILENT, 1000",
    "REFUSES, 1000",
    "BUSY, 1000",
    "SILENT, 600000",
    "REFUSES, 600000",
    "BUSY, 600000",
    "ENDLESS_BEATS, 600000"
  })
  void neitherFailuresNorReloadsBuyHerConnections(NodeConduct fault, int reloadEvery) {
    her.nodes.conduct = (_, _) -> fault;
    her.site.serves = Serves.NONE;
    her.castAtOnce();
    for (her.pass(reloadEvery); her.time < 600_000; her.pass(reloadEvery)) {
      her.reload();
    }
    assertTrue(her.sent.size() > 50 && her.sent.size() <= MOST_TRIES, her.sent.size() + " tries");
    assertEquals(7, her.sent.stream().limit(7).map(it -> it.request().to).distinct().count());
  }

  @Test
  void howeverLongSheHasWaitedSheTriesFourNodesIn48SecondsAndNineInTwoMinutes() {
    silenceAll();
    her.castAtOnce();
    List<Integer> countAt = new ArrayList<>();
    for (int second = 0; second < 1_200; second++) {
      countAt.add(her.sent.size());
      her.pass(1_000);
      assertTrue(second < 47 || her.sent.size() - countAt.get(second - 47) >= 4, second + " s");
      assertTrue(second < 119 || her.sent.size() - countAt.get(second - 119) >= 9, second + " s");
      assertTrue(second < 60 || her.open.size() <= 3, her.open.size() + " requests out");
    }
    assertEquals(Set.of(Delay.TOO_FEW_AUTHORITIES), Set.copyOf(her.told));
  }

  /** As on a starved device, or in a tab whose timers are throttled. */
  @Test
  void alarmsThatAllRingLateDoNotExcuseASilentSealerForEver() {
    her.alarmsLateBy = 400;
    silenceAll();
    her.castAtOnce();
    her.pass(15_000);
    assertTrue(her.sent.size() >= 4, "tries in 15 s: " + her.sent.size());
  }

  /** B670 and B751. Liars hold her commit for ever, and every honest step takes 40 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void herFirstHonestSessionIsSealedHoweverManyLiarsCameBefore(int liars) {
    her.receiver =
        request -> {
          if (request.ask instanceof Ask.Open) {
            her.nodes.receive(request);
          } else if (request.to.number() > liars) {
            her.after(40_000, () -> her.nodes.receive(request));
          }
        };
    her.castAtOnce();
    her.awaitBy(() -> her.madeAt >= 0, 90_000, "her ballot");
    assertEquals(Peer.server(liars + 1, 0), her.sealer);
  }

  @Test
  void sheKeepsHerOnlySessionThoughItsCommitTakesNineSeconds() {
    her.receiver =
        request -> {
          if (request.to.number() == 1) {
            her.after(
                request.ask instanceof Ask.Commit ? 9_000 : 0, () -> her.nodes.receive(request));
          }
        };
    her.castAtOnce();
    her.finishBy(10_000, "her receipt");
    assertEquals(1, her.count(Ask.Commit.class));
  }

  @Test
  void withHerQuickTriesSpentSheStaysWhereSheIsAnswered() {
    her.receiver =
        request -> {
          if (her.count(Ask.Open.class) <= 6) {
            her.lose(request);
          } else {
            her.nodes.receive(request);
          }
        };
    her.castAtOnce();
    her.awaitBy(() -> her.count(Ask.Open.class) == 7, 15_000, "her seventh try");
    her.finishBy(her.time + 1_000, "her receipt");
    assertEquals(7, her.count(Ask.Open.class));
  }

  @Test
  void whenEveryAuthorityIsSlowSheKeepsHerFirstSealer() {
    her.nodes.conduct = (_, _) -> NodeConduct.SLOW;
    her.readAndCast(3_000, 0);
    her.finishBy(6_000, "her receipt");
    assertEquals(1, her.count(Ask.Open.class));
  }

  @Test
  void aLongWaitDoesNotKeepHerBallotFromFourReplicas() {
    her.nodes.conduct = (_, time) -> time < 240_000 || her.madeAt >= 0 ? SILENT : WELL;
    her.castAtOnce();
    her.awaitBy(() -> her.madeAt >= 0, 260_000, "her ballot");
    long before = her.count(it -> !it.to.isAuthority());
    her.pass(13_000);
    assertTrue(her.count(it -> !it.to.isAuthority()) - before >= 4, her.trace.tail());
  }

  @Test
  void noSlowSessionOutlivesAChangeOfAnswers() {
    her.receiver =
        request -> {
          if (request.ask instanceof Ask.Open) {
            her.nodes.receive(request);
          }
        };
    her.arrive();
    her.review(YES);
    her.pass(20_000);
    List<Try> steps = her.open.stream().filter(it -> it.ask instanceof Ask.Commit).toList();
    assertTrue(steps.size() > 2, steps.size() + " sessions");
    her.cast(NO);
    assertTrue(Collections.disjoint(steps, her.open));
  }

  @Test
  void aSealerThatNamesEverMoreServersDoesNotKeepHer() {
    her.site.serves = Serves.NONE;
    her.receiver =
        request -> {
          her.nodes.serversEach++;
          her.nodes.receive(request);
        };
    her.readAndCast(5_000, 1_000);
    her.finishBy(6_400, "her receipt");
    assertTrue(her.nodes.dials <= 2, her.nodes.dials + " connections");
  }
}
