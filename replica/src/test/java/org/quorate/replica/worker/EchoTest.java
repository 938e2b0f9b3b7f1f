package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

/** Somebody posts each ballot to every replica at once. */
class EchoTest {
  @ParameterizedTest(name = "on new connections: {0}")
  @ValueSource(booleans = {false, true})
  void theBoardSoonSpreadsEachBallotAboutOnce(boolean newConnections, @TempDir Path folder)
      throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.cast(board.ballots(300, 400), 1, 1, 2, 3, 4);
      List<byte[]> ballots = board.ballots(0, 300);
      List<Long> sent = new ArrayList<>(List.of(board.entriesSpread.get()));
      long least = Long.MAX_VALUE;
      for (int from = 0; from < ballots.size(); from += 20) {
        try (Network fresh = board.client.withOwnConnections()) {
          echo(board, newConnections ? fresh : board.client, ballots.subList(from, from + 20));
        }
        sent.add(board.entriesSpread.get());
        // In a stall the holds end, and the next replica is right to send a ballot too.
        if (sent.size() > 5) {
          least = Math.min(least, sent.getLast() - sent.get(sent.size() - 6));
        }
      }
      // One spreading of 100 ballots to three peers is 300 entries, and four are 1,200.
      assertTrue(least < 600, "the best five rounds in a row sent " + least + " entries");
    }
  }

  private static void echo(TestBoard board, Network network, List<byte[]> ballots) {
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    for (byte[] ballot : ballots) {
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        replies.add(board.insist(network, replica, 1, Request.post("/ballots", ballot)));
      }
    }
    replies.forEach(reply -> assertEquals(200, reply.join().status()));
  }
}
