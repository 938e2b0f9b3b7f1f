package org.quorate.boardclient.posting;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.posting.SimulatedBoard.Conduct;

/** A sealer beside replica 4, and 60 ms from the others, on simulated time. */
class NearestReplicaTest {
  private static final int NEAR = 4;
  private static final int RATE = 430;

  private static SimulatedBoard farBoard(int workers) {
    SimulatedBoard board = new SimulatedBoard(workers, 21);
    board.roundTripMs = replica -> replica == NEAR ? 1 : 60;
    board.extraMs = 210;
    board.play(RATE, 3);
    return board;
  }

  private static long p99(List<Long> waits) {
    return waits.stream().sorted().toList().get(waits.size() * 99 / 100);
  }

  private static void assertNearlyAllGoNear(SimulatedBoard board) {
    board.postsAt[NEAR] = 0;
    board.requests = 0;
    int posts = board.play(RATE, 5).size();
    assertEquals(posts, board.requests);
    assertTrue(board.postsAt[NEAR] > 0.99 * posts, board.postsAt[NEAR] + " of " + posts);
  }

  @Test
  void postsGoToTheNearReplica() {
    SimulatedBoard board = farBoard(1);
    assertNearlyAllGoNear(board);
    assertTrue(p99(board.play(RATE, 5)) < 290);
  }

  @ParameterizedTest
  @EnumSource(names = {"SILENT", "BUSY", "SLOW"})
  void aNearReplicaThatFailsIsLeftAtOnceAndUsedWhenItIsWell(Conduct fault) {
    SimulatedBoard board = farBoard(1);
    board.conduct = (replica, _) -> replica == NEAR ? fault : Conduct.HONEST;
    board.pingConduct = board.conduct;
    List<Long> waits = board.play(RATE, 5);
    assertTrue(Collections.max(waits) < 440, p99(waits) + " ms");

    board.conduct = (_, _) -> Conduct.HONEST;
    board.pingConduct = board.conduct;
    board.play(RATE, 5);
    assertNearlyAllGoNear(board);
  }

  /** B2541. */
  @ParameterizedTest
  @ValueSource(ints = {2, 18})
  void aSilentReplicaIsLeftAtOnceHoweverManyWorkersItHas(int workers) {
    SimulatedBoard board = farBoard(workers);
    board.conduct = (replica, _) -> replica == NEAR ? Conduct.SILENT : Conduct.HONEST;
    board.pingConduct = board.conduct;
    List<Long> waits = board.play(60, 8);
    assertTrue(Collections.max(waits) < 440, Collections.max(waits) + " ms");
  }

  @Test
  void aSilentWorkersSiblingTakesItsPostsUntilItReturns() {
    SimulatedBoard board = farBoard(4);
    int usual = Duty.worker(0, NEAR, 10, 4);
    board.conduct = (r, w) -> r == NEAR && w == usual ? Conduct.SILENT : Conduct.HONEST;
    board.pingConduct = board.conduct;
    board.play(RATE, 1);
    assertNearlyAllGoNear(board);

    board.conduct = (_, _) -> Conduct.HONEST;
    board.pingConduct = board.conduct;
    board.play(RATE, 4);
    board.conduct = (r, w) -> r == NEAR && w != usual ? Conduct.DEAD : Conduct.HONEST;
    assertNearlyAllGoNear(board);
  }

  /**
   * One batch in 64 is late, as when a packet is lost. Leaving would cost every post a round trip.
   */
  @ParameterizedTest
  @ValueSource(ints = {200, 300, 900})
  void aNearReplicaIsNotLeftForALateBatchNowAndThen(int lateMs) {
    SimulatedBoard board = farBoard(1);
    board.slowMs = lateMs;
    board.conduct =
        (replica, _) ->
            replica == NEAR && board.posted / 14 % 64 == 0 ? Conduct.SLOW : Conduct.HONEST;
    board.postsAt[NEAR] = 0;
    int posts = board.play(RATE, 60).size();
    assertTrue(board.postsAt[NEAR] > 0.95 * posts, board.postsAt[NEAR] + " of " + posts);
  }

  @Test
  void aNearLiarThatHoldsOnePostInTenIsLeft() {
    SimulatedBoard board = farBoard(1);
    board.conduct =
        (replica, _) ->
            replica == NEAR && board.postsAt[NEAR] % 10 == 0 ? Conduct.SILENT : Conduct.HONEST;
    board.play(RATE, 30);
    long later = p99(board.play(RATE, 60));
    assertTrue(later < 350, later + " ms");
  }

  /** Sealers that stayed wherever a hiccup sent them would make many small batches. */
  @Test
  void aSealerSoonReturnsToAWorkerThatWasLateOnce() {
    SimulatedBoard board = farBoard(4);
    int usual = Duty.worker(0, NEAR, 10, 4);
    board.conduct = (r, w) -> r == NEAR && w == usual ? Conduct.HOLDS : Conduct.HONEST;
    var _ = board.post();
    board.run(20);
    board.conduct = (_, _) -> Conduct.HONEST;
    board.play(RATE, 3);
    board.conduct = (r, w) -> r == NEAR && w != usual ? Conduct.DEAD : Conduct.HONEST;
    assertNearlyAllGoNear(board);
  }

  @ParameterizedTest
  @EnumSource(names = {"HOLDS", "SLOW"})
  void aNearLiarThatAnswersPingsIsFoundOut(Conduct lie) {
    SimulatedBoard board = farBoard(1);
    board.slowMs = 250;
    board.conduct = (replica, _) -> replica == NEAR ? lie : Conduct.HONEST;
    assertTrue(p99(board.play(RATE, 5)) < 1300);
    long later = p99(board.play(RATE, 30));
    assertTrue(later < 350, later + " ms");
  }

  @Test
  void aBoardThatIsInTroubleAsAWholeGetsFewCopies() {
    SimulatedBoard board = farBoard(1);
    board.pingConduct = (_, _) -> Conduct.BUSY;
    board.requests = 0;
    int posts = board.play(RATE, 10).size();
    assertTrue(board.requests < 1.1 * posts, board.requests + " requests for " + posts);
  }

  @Test
  void aBusyWorkersHiccupsAreNotTakenForFailures() {
    SimulatedBoard board = farBoard(1);
    Random random = new Random(1);
    board.hiccupMs = () -> random.nextInt(30) == 0 ? random.nextInt(200) : 0;
    board.requests = 0;
    int posts = board.play(RATE, 20).size();
    assertTrue(board.requests < 1.04 * posts, board.requests + " requests for " + posts);
  }

  @Test
  void pingsDoNotGrowWithTheWorkers() {
    for (int workers : List.of(2, 60)) {
      SimulatedBoard board = farBoard(workers);
      board.pings = 0;
      board.workersPinged.clear();
      board.play(RATE, 10);
      assertEquals(10, board.workersPinged.size());
      assertTrue(board.pings < 800, board.pings + " in 10 s");
    }
  }
}
