package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Somebody posts each ballot to every replica at once. */
class EchoTest {
  private static final Duration LEAST_HOLD = Duration.ofMillis(200);

  @ParameterizedTest(name = "on new connections: {0}")
  @ValueSource(booleans = {false, true})
  void theBoardSoonSpreadsEachBallotAboutOnce(boolean newConnections, @TempDir Path folder)
      throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(300, 400), 1, 1, 2, 3, 4);
      List<byte[]> ballots = board.ballots(0, 300);
      long spread = 0;
      for (int from = 0; from < ballots.size(); from += 20) {
        try (Network fresh = board.client.withOwnConnections()) {
          Network network = newConnections ? fresh : board.client;
          long sent = echo(board, network, ballots.subList(from, from + 20));
          spread += from >= 200 ? sent : 0;
        }
      }
      // One spreading of 100 ballots to three peers is 300 entries, and four are 1,200.
      assertTrue(spread < 600, spread + " entries were sent");
    }
  }

  /**
   * Returns how many entries were sent before any hold could end. If the log has not decided a
   * ballot by then, the next replica is right to send it too.
   */
  private static long echo(TestBoard board, Network network, List<byte[]> ballots) {
    long before = board.entriesSpread.get();
    long holdEnds = System.nanoTime() + LEAST_HOLD.toNanos();
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    for (byte[] ballot : ballots) {
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        replies.add(board.insist(network, replica, 1, Request.post("/ballots", ballot)));
      }
    }
    long sent = before;
    for (long now = before; System.nanoTime() - holdEnds < 0; now = board.entriesSpread.get()) {
      sent = now;
      LockSupport.parkNanos(1_000_000);
    }
    replies.forEach(reply -> assertEquals(200, reply.join().status()));
    return sent - before;
  }
}
