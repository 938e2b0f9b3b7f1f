package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Heartbeats;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;

class AckBeatsTest {
  @Test
  void aBatchHasABeatInEachGapUntilItsAckLeaves() {
    AtomicLong nanos = new AtomicLong();
    AtomicInteger heard = new AtomicInteger();
    AckBeats beats = new AckBeats(nanos::get);
    CompletableFuture<Response> ack = new CompletableFuture<>();
    var _ =
        beats
            .around(_ -> ack)
            .handle(Request.get("/").withHold(new Heartbeats(_ -> heard.incrementAndGet())));
    for (int gaps = 0; gaps < 20; gaps++) {
      beats.tick();
      beats.tick();
      assertEquals(Math.min(gaps, 10), heard.get());
      nanos.addAndGet(AckBeats.GAP.toNanos());
      if (gaps == 10) {
        ack.complete(Response.ok(new byte[0]));
      }
    }
  }

  /** B1066. The others' verifying threads stand still where they read the clock. */
  @Test
  void aWorkerThatIsBehindBeatsAndItsOriginListens(@TempDir Path folder) throws IOException {
    CompletableFuture<Boolean> catchesUp = new CompletableFuture<>();
    InstantSource behind =
        () -> {
          if (Thread.currentThread().getName().startsWith("verify-")) {
            catchesUp.join();
          }
          return Instant.now();
        };
    try (TestBoard board = new TestBoard(folder, 1);
        Network origin = HttpNetwork.node(board.election.replicaKeys(1).tls(), 1)) {
      try {
        for (int replica = 1; replica <= TestBoard.REPLICAS; replica++) {
          board.start(replica, replica == 1 ? Clock.systemUTC() : behind.withZone(ZoneOffset.UTC));
        }
        board.awaitReady();
        List<Request> asked = new CopyOnWriteArrayList<>();
        board.lost =
            request -> {
              if (request.path().equals(PeerProtocol.VERIFY)) {
                asked.add(request);
              }
              return false;
            };
        byte[] ballot = board.ballot(0);
        var receipt = board.insist(1, 1, Request.post("/ballots", ballot));
        TestBoard.eventually("a request to verify", () -> !asked.isEmpty());
        assertTrue(asked.getFirst().hold().hearsBeats(), "the origin ignores beats");

        AtomicInteger heard = new AtomicInteger();
        var _ =
            origin.send(
                new AddressBook(board.manifest.definition()).peerPorts(2).getFirst(),
                asked.getFirst().withHold(new Heartbeats(_ -> heard.incrementAndGet())),
                TestBoard.PATIENCE);
        TestBoard.eventually("two beats", () -> heard.get() >= 2);
        catchesUp.complete(true);
        assertEquals(1, board.position(receipt.join(), ballot));
      } finally {
        catchesUp.complete(true);
      }
    }
  }

  @Test
  void anOriginDoesNotListenToBeatsForEver() {
    Heartbeats hold = AckBeats.listening();
    for (int beat = 0; beat < AckBeats.MOST; beat++) {
      hold.beat(new byte[1]);
    }
    assertThrows(IllegalArgumentException.class, () -> hold.beat(new byte[1]));
  }
}
