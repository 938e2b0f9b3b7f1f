package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.boardclient.health.BoardClocks;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** The election is open for a day from now. */
class ClocksSetRightTest {
  @TempDir Path folder;

  /** The replicas whose clocks are past the deadline and its grace. */
  private final Set<Integer> past = ConcurrentHashMap.newKeySet();

  private void start(TestBoard board) throws IOException {
    for (int r = 1; r <= 4; r++) {
      int replica = r;
      InstantSource clock =
          () -> Instant.now().plus(Duration.ofHours(past.contains(replica) ? 25 : 0));
      board.start(replica, clock.withZone(ZoneOffset.UTC));
    }
    board.awaitReady();
  }

  private void restart(TestBoard board) throws IOException {
    List.of(1, 2, 3, 4).forEach(board::stop);
    start(board);
  }

  private void startAndPassTheDeadline(TestBoard board) throws IOException {
    start(board);
    byte[] spoiled = board.ballot(0);
    spoiled[spoiled.length - 20] ^= 1;
    past.addAll(List.of(1, 2, 3, 4));
    for (int r = 1; r <= 4; r++) {
      int replica = r;
      TestBoard.eventually(
          "it takes no ballot past the deadline", () -> refusesAsLate(board, replica, spoiled));
    }
  }

  private static boolean refusesAsLate(TestBoard board, int replica, byte[] ballot) {
    Response answer = board.send(replica, 1, Request.post("/ballots", ballot)).join();
    return answer.text().contains("the deadline has passed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void votingGoesOnOnceAQuorumOfFastClocksIsSetRight(boolean restarts) throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      startAndPassTheDeadline(board);
      past.clear();
      if (restarts) {
        restart(board);
      }
      assertEquals(4, board.cast(board.ballots(0, 4), 1, 1, 2, 3, 4).size());
    }
  }

  /** One of the two may be a liar. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fewerThanAQuorumOfClocksThatStepBackReopenNothing(boolean restarts) throws IOException {
    try (TestBoard board = new TestBoard(folder, 1)) {
      startAndPassTheDeadline(board);
      past.removeAll(List.of(3, 4));
      if (restarts) {
        restart(board);
      }
      AtomicInteger asked = new AtomicInteger();
      board.lost =
          request -> {
            asked.addAndGet(request.path().startsWith(BoardClocks.PATH) ? 1 : 0);
            return false;
          };
      TestBoard.eventually(
          "the four have polled the others three times", () -> asked.get() >= 4 * 3 * 3);
      for (int replica = 1; replica <= 4; replica++) {
        assertTrue(
            refusesAsLate(board, replica, board.ballot(replica)),
            "replica " + replica + " reopened");
      }
    }
  }
}
