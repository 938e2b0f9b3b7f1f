package org.quorate.boardclient.posting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.quorate.boardclient.posting.SimulatedBoard.Conduct;
import org.quorate.net.Endpoint;
import org.quorate.net.Response;

/** One sealer and ten replicas, on simulated time. */
class OpenPostsTest {
  private static long p99(List<Long> waits) {
    return waits.stream().sorted().toList().get(waits.size() * 99 / 100);
  }

  @Test
  void aHealthyBoardGetsEachBallotOnceOverOneLinkToEachReplica() {
    SimulatedBoard board = new SimulatedBoard(30, 20);
    board.play(430, 3);
    board.workersUsed.clear();
    board.requests = 0;
    assertEquals(board.play(430, 10).size(), board.requests);
    assertEquals(10, board.workersUsed.size());
    assertEquals(
        10,
        board.workersUsed.stream().map(at -> at.address().replaceAll(".*:", "")).distinct().count(),
        "each has another place in its replica, so the batches spread over the peers' workers");
  }

  @Test
  void aBusySealersPostsShareTheirPackets() {
    SimulatedBoard board = new SimulatedBoard(1, 21);
    board.play(430, 3);
    board.packets.clear();
    int posts = board.play(430, 10).size();
    assertTrue(board.packets.size() < posts * 0.4, board.packets.size() + " for " + posts);
  }

  @ParameterizedTest
  @CsvSource({
    "SILENT,430",
    "SILENT,20",
    "SLOW,430",
    "SLOW,20",
    "DEAD,430",
    "BUSY,430",
    "LIES,430",
    "SAYS_INVALID,430",
    "SAYS_EARLY,430"
  })
  void threeBadReplicasDoNotDoubleTheP99FromFiveSecondsOn(Conduct bad, int rate) {
    SimulatedBoard board = new SimulatedBoard(3, 20);
    long healthy = p99(board.play(rate, 20));
    board.conduct = (replica, _) -> List.of(2, 3, 7).contains(replica) ? bad : Conduct.HONEST;
    board.play(rate, 5);
    long faulty = p99(board.play(rate, 60));
    assertTrue(faulty < 2 * healthy, faulty + " ms against " + healthy);
  }

  @Test
  void hiccupsOfHonestReplicasDoNotBringSilentOnesBack() {
    SimulatedBoard board = new SimulatedBoard(1, 1);
    board.play(430, 2);
    Random random = new Random(1);
    AtomicInteger lost = new AtomicInteger();
    board.conduct =
        (replica, _) -> {
          lost.addAndGet(replica <= 3 ? 1 : 0);
          return replica <= 3
              ? Conduct.SILENT
              : random.nextInt(50) == 0 ? Conduct.SLOW : Conduct.HONEST;
        };
    board.play(430, 1);
    lost.set(0);
    int posts = board.play(430, 10).size();
    assertTrue(lost.get() < posts / 100, lost + " of " + posts + " went to silent replicas");
  }

  /** Any late post once sent a link to a sibling, which then made small batches of its own. */
  @Test
  void afterAnOverloadPostsGoOnlyToTheWorkersOnDuty() {
    SimulatedBoard board = new SimulatedBoard(8, 20);
    board.play(430, 3);
    Set<Endpoint> onDuty = Set.copyOf(board.workersUsed);
    Random random = new Random(1);
    board.conduct =
        (_, _) -> {
          board.slowMs = random.nextInt(3_000);
          return Conduct.SLOW;
        };
    board.play(430, 10);
    board.conduct = (_, _) -> Conduct.HONEST;
    board.play(430, 10);
    assertEquals(onDuty, board.workersUsed);
  }

  @Test
  void aSealerTakesItsSeatAmongTheWorkersThatAReplicaNames() {
    SimulatedBoard board = new SimulatedBoard(8, 20);
    board.play(430, 3);
    board.onDuty = _ -> List.of(6, 3, 1);
    board.play(430, 2);
    board.workersUsed.clear();
    board.play(430, 3);
    assertEquals(10, board.workersUsed.size());
    board.workersUsed.forEach(at -> assertTrue(at.address().endsWith(":3"), at::address));
  }

  @Test
  void aSealerWhoseWorkersAreAllSilentFindsTheirSiblings() {
    silenceEveryWorkerInUse(true);
  }

  /** B2392. */
  @Test
  void itFindsThemThoughNoReplicaNotices() {
    silenceEveryWorkerInUse(false);
  }

  @Test
  void aLoneBallotFindsTheSiblingsToo() {
    SimulatedBoard board = new SimulatedBoard(2, 1);
    board.conduct = (r, w) -> board.onDuty.apply(r).contains(w) ? Conduct.SILENT : Conduct.HONEST;
    CompletableFuture<Response> post = board.post();
    board.run(8000);
    assertEquals(200, post.getNow(SimulatedBoard.BUSY).status());
  }

  @Test
  void postsReturnToWorkersOnDutyThatAnswerAgain() {
    SimulatedBoard board = new SimulatedBoard(8, 1);
    board.play(430, 3);
    Set<Endpoint> onDuty = Set.copyOf(board.workersUsed);
    board.conduct = (r, w) -> board.onDuty.apply(r).contains(w) ? Conduct.SILENT : Conduct.HONEST;
    board.play(430, 5);
    board.conduct = (_, _) -> Conduct.HONEST;
    board.play(430, 12);
    board.workersUsed.clear();
    board.play(430, 5);
    assertEquals(onDuty, board.workersUsed);
  }

  private static void silenceEveryWorkerInUse(boolean replicasNotice) {
    SimulatedBoard board = new SimulatedBoard(2, 1);
    long healthy = p99(board.play(430, 10));
    List<String> used = board.workersUsed.stream().map(Endpoint::address).toList();
    assertEquals(10, used.size());
    board.conduct = (r, w) -> used.contains("r" + r + ":" + w) ? Conduct.SILENT : Conduct.HONEST;
    if (replicasNotice) {
      board.replaceStalledWorkersAfter(2500);
    }
    board.play(430, 5);
    long faulty = p99(board.play(430, 40));
    assertTrue(faulty < 2 * healthy, faulty + " ms against " + healthy);
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLDS", "BUSY", "DEAD"})
  void aStallCostsFewRequestsAndItsEndIsSeenWithinASecond(Conduct stalled) {
    SimulatedBoard board = new SimulatedBoard(3, 1);
    board.play(430, 2);
    board.conduct = (_, _) -> stalled;
    List<CompletableFuture<Response>> posts =
        IntStream.range(0, 3000).mapToObj(_ -> board.post()).toList();
    board.run(15_000);
    board.requests = 0;
    board.run(60_000);
    assertTrue(board.requests < 60 * 60, board.requests + " requests in a minute");
    assertTrue(posts.stream().noneMatch(CompletableFuture::isDone));

    board.conduct = (replica, _) -> replica <= 3 ? Conduct.SILENT : Conduct.HONEST;
    board.run(1000);
    assertTrue(posts.stream().anyMatch(CompletableFuture::isDone));
    board.run(2000);
    assertTrue(posts.stream().allMatch(post -> post.getNow(SimulatedBoard.BUSY).status() == 200));
    assertEquals(0, board.open());
  }

  @Test
  void aBoardThatIsSlowAsAWholeGetsHardlyAnyCopies() {
    SimulatedBoard board = new SimulatedBoard(1, 1);
    board.play(430, 2);
    board.requests = 0;
    board.extraMs = 900;
    int posts = board.play(430, 20).size();
    assertTrue(board.requests < 1.02 * posts, board.requests + " requests for " + posts);
  }

  /** B760. Each post waits in a queue of its own length, so many overtake each other. */
  @Test
  void aBoardThatIsFarBehindGetsFewCopies() {
    SimulatedBoard board = new SimulatedBoard(1, 1);
    board.play(430, 2);
    board.requests = 0;
    Random random = new Random(1);
    board.conduct =
        (_, _) -> {
          board.slowMs = 1_000L + random.nextInt(5_000);
          return Conduct.SLOW;
        };
    int posts = board.play(430, 20).size();
    assertTrue(board.requests < 1.15 * posts, board.requests + " requests for " + posts);
  }

  @Test
  void aLoneBallotGetsPastThreeSilentReplicasAndTheirCopiesAreCancelled() {
    SimulatedBoard board = new SimulatedBoard(1, 1);
    board.conduct = (_, _) -> board.requests <= 3 ? Conduct.SILENT : Conduct.HONEST;
    CompletableFuture<Response> post = board.post();
    board.run(1200);
    assertEquals(200, post.getNow(SimulatedBoard.BUSY).status());
    assertEquals(0, board.open());
  }

  @Test
  void aRefusalIsFinalOnlyFromFourReplicas() {
    SimulatedBoard board = new SimulatedBoard(1, 1);
    board.conduct = (replica, _) -> replica <= 3 ? Conduct.SAYS_INVALID : Conduct.BUSY;
    CompletableFuture<Response> post = board.post();
    board.run(5000);
    assertFalse(post.isDone());
    board.conduct = (replica, _) -> replica <= 4 ? Conduct.SAYS_INVALID : Conduct.BUSY;
    board.run(1000);
    assertEquals(422, post.getNow(SimulatedBoard.BUSY).status());
  }

  @Test
  void ballotsThatAreEarlyEverywhereDelayNoOtherAndAreCastLater() {
    SimulatedBoard board = new SimulatedBoard(1, 1);
    long healthy = p99(board.play(430, 5));
    board.early.addAll(IntStream.range(board.posted, board.posted + 20).boxed().toList());
    List<CompletableFuture<Response>> early =
        IntStream.range(0, 20).mapToObj(_ -> board.post()).toList();
    assertTrue(p99(board.play(430, 20)) < 1.1 * healthy);
    board.early.clear();
    board.run(9000);
    assertTrue(early.stream().allMatch(CompletableFuture::isDone));
  }

  @Test
  void aCancelledPostLeavesTheWireAndIsNotSentAgain() {
    SimulatedBoard board = new SimulatedBoard(1, 1);
    board.conduct = (_, _) -> Conduct.HOLDS;
    CompletableFuture<Response> post = board.post();
    board.run(100);
    post.cancel(false);
    assertEquals(0, board.open());
    board.run(30_000);
    assertEquals(1, board.requests);
  }

  @Test
  void lookUpsShareOneRequestAndOnlyAVoterCostsAnother() {
    SimulatedBoard board = new SimulatedBoard(1, 1);
    var _ = board.post();
    board.run(1000);
    board.requests = 0;
    LookUps lookUps = new LookUps(board, board.posts::workerForLookUp);
    Map<Integer, CompletableFuture<Response>> asked =
        Map.of(0, lookUps.ask(0), 1, lookUps.ask(1), 2, lookUps.ask(2));
    board.run(250);
    asked.forEach((m, answer) -> assertEquals(m == 0 ? 200 : 404, answer.resultNow().status()));
    assertEquals(2, board.requests);

    board.conduct = (_, _) -> Conduct.SILENT;
    CompletableFuture<Response> unanswered = lookUps.ask(0);
    board.run(250);
    assertEquals(503, unanswered.resultNow().status());
  }
}
