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
import org.quorate.client.addresses.AddressBook;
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
      long before = 0;
      for (int from = 0; from < ballots.size(); from += 20) {
        before = from == 200 ? board.entriesSpread.get() : before;
        try (Network fresh = board.client.withOwnConnections()) {
          echo(board, newConnections ? fresh : board.client, ballots.subList(from, from + 20));
        }
      }
      // One spreading of 100 ballots to three peers is 300 entries, and four are 1,200.
      long spread = board.entriesSpread.get() - before;
      assertTrue(spread < 600, spread + " entries were sent");
    }
  }

  private static void echo(TestBoard board, Network network, List<byte[]> ballots) {
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    for (byte[] ballot : ballots) {
      for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
        var to = new AddressBook(board.manifest.definition()).publicPort(replica, 0);
        replies.add(network.send(to, Request.post("/ballots", ballot), TestBoard.PATIENCE));
      }
    }
    replies.forEach(reply -> assertEquals(200, reply.join().status()));
  }
}
