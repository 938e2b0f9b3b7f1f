package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.boardclient.health.BoardProbe;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.net.Endpoint;
import org.quorate.net.Pin;
import org.quorate.net.Request;

/** A probe gets through exactly where a ballot does. */
@Timeout(120)
class ProbeTest {
  @TempDir Path folder;

  private static CompletableFuture<Boolean> probe(TestBoard board, int replica) {
    return new BoardProbe(board.manifest)
        .through(path -> board.send(replica, 1, Request.get(path)))
        .handle((_, failure) -> failure == null);
  }

  private static boolean anyPasses(TestBoard board, int... replicas) {
    var probes = IntStream.of(replicas).mapToObj(replica -> probe(board, replica)).toList();
    return probes.stream().anyMatch(CompletableFuture::join);
  }

  private static ReplicaStatus status(TestBoard board, int replica) {
    return Json.read(board.ask(replica, 1, Request.get("/status")).body(), ReplicaStatus.class);
  }

  /** Starts one process again, with its calls to some ports failing. */
  private static void restartUnable(TestBoard board, int replica, int part, Predicate<Endpoint> cut)
      throws IOException {
    board.wrapper = wire -> new WatchedNetwork(wire, cut, new AtomicLong());
    board.stop(replica, part);
    board.start(replica, part, Clock.systemUTC());
  }

  private static Predicate<Endpoint> othersThan(TestBoard board, int replica) {
    return to -> !to.pin().equals(Pin.of(board.manifest.definition().replica(replica).pin()));
  }

  @Test
  void itPassesAWorkerWithoutItsSequencerUntilThatHasMissedTheClose() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      String own = board.manifest.definition().replica(1).sequencer();
      restartUnable(board, 1, 1, to -> to.address().equals(own));
      board.stop(2);
      board.cast(List.of(board.ballot(0)), 1, 3);
      assertTrue(probe(board, 3).join(), "a ballot was ordered through it");
      assertFalse(probe(board, 1).join(), "it gives no receipt itself");

      assertEquals(
          200, board.ask(3, 1, Request.post("/close", board.election.officersClose())).status());
      TestBoard.eventually("the other has the close", () -> status(board, 4).closed());
      assertFalse(anyPasses(board, 1, 3, 4), "it acknowledges no opening");
      board.wrapper = wire -> wire;
      board.start(2, Clock.systemUTC());
      TestBoard.eventually("a quorum has the close", () -> probe(board, 3).join());
    }
  }

  @Test
  void itPassesWorkersThatCannotDialOutAndNotSequencers() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      restartUnable(board, 1, 1, othersThan(board, 1));
      restartUnable(board, 2, 1, othersThan(board, 2));
      board.cast(List.of(board.ballot(0)), 1, 3);
      assertTrue(probe(board, 3).join());

      board.cannotDialOut.add(board.data(1, TestBoard.SEQUENCER));
      board.cannotDialOut.add(board.data(2, TestBoard.SEQUENCER));
      assertFalse(anyPasses(board, 1, 2, 3, 4));
    }
  }

  @Test
  void itFailsWhileEveryLinkWorksAndConsensusHearsNothing() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.lost = request -> request.path().startsWith(PeerProtocol.CONSENSUS);
      TestBoard.eventually("no probe passes", () -> !anyPasses(board, 1, 2, 3, 4));
      board.lost = _ -> false;
      TestBoard.eventually("a probe passes", () -> anyPasses(board, 1));
    }
  }

  @Test
  void itPassesOnlyThroughAWorkerWhosePeerPortLetsNothingIn() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.walledOff.add(
          board.manifest.definition().replica(1).workers().getFirst().peerAddress());
      board.stop(2);
      board.cast(List.of(board.ballot(0)), 1, 1);
      assertTrue(probe(board, 1).join());
      assertFalse(anyPasses(board, 3, 4));
    }
  }

  @Test
  void pastTheDeadlineItFailsWhileTooFewWorkersCanAcknowledgeTheClose() throws Exception {
    Instant closes = Instant.now().minus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
    try (TestBoard board =
        new TestBoard(folder, 1, e -> e.opens(closes.minusSeconds(3600)).closes(closes))) {
      String own = board.manifest.definition().replica(1).sequencer();
      for (int replica : List.of(1, 3, 4)) {
        board.start(replica, TestBoard.SEQUENCER, Clock.systemUTC());
      }
      restartUnable(board, 1, 1, to -> to.address().equals(own));
      board.wrapper = wire -> wire;
      for (int replica : List.of(3, 4)) {
        board.start(replica, 1, Clock.systemUTC());
      }
      // Without its sequencer the first does not tell the time, so no quorum does.
      assertEquals(
          409, board.ask(3, 1, Request.post("/close", board.election.scheduledClose())).status());
      assertFalse(anyPasses(board, 3, 4));
      board.start(2, Clock.systemUTC());
      TestBoard.eventually("a quorum knows the time", () -> probe(board, 3).join());
    }
  }

  @Test
  void aSiblingAcknowledgesForAWorkerThatIsDown() throws Exception {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      board.stop(2, 1);
      board.stop(3, 1);
      assertTrue(probe(board, 1).join());
    }
  }

  @Test
  void manyCallersShareFewProbesWhichStartNoRoundEvenBeforeTheOpening() throws Exception {
    Instant later = Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
    try (TestBoard board =
        new TestBoard(folder, 1, e -> e.opens(later).closes(later.plusSeconds(3600))).startAll()) {
      long round = status(board, 1).round();
      AtomicInteger asked = new AtomicInteger();
      board.lost =
          request -> {
            asked.addAndGet(request.path().equals(PeerProtocol.PROBE_ACK) ? 1 : 0);
            return false;
          };
      var probes = IntStream.range(0, 100).mapToObj(_ -> probe(board, 1)).toList();
      assertTrue(probes.stream().allMatch(CompletableFuture::join));
      assertTrue(asked.get() < 100, asked + " acks were asked for");
      assertEquals(round, status(board, 1).round());
      assertEquals(400, board.send(1, 1, Request.get(BoardProbe.PATH + "abcd")).join().status());
    }
  }
}
