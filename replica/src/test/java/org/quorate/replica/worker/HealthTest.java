package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.Json;
import org.quorate.boardclient.health.ReplicaStatus;
import org.quorate.net.Health;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.definition.Definition;

@Timeout(120)
class HealthTest {
  @TempDir Path folder;

  @Test
  void aReplicaThatReachesItsPeersWhileNoneReachesItIsNotReady() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      Definition definition = board.manifest.definition();
      List<String> ports =
          List.of(
              definition.replica(1).sequencer(),
              definition.replica(2).workers().getFirst().peerAddress());
      board.walledOff.addAll(ports);
      for (int r = 1; r <= 2; r++) {
        int replica = r;
        TestBoard.eventually(
            "replica " + r + " names its port",
            () -> {
              Health health = Health.of(board.send(replica, 1, Request.get("/health")).join());
              return health.state() == Health.State.CUT_OFF
                  && health.cause().contains(ports.get(replica - 1));
            });
      }
      board.walledOff.clear();
      board.awaitReady();
    }
  }

  @Test
  void aWorkerWhoseBallotsCannotBeOrderedIsNotReadyThoughTheSequencersAreWell() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.lost = request -> request.path().startsWith("/peer/1/spread/");
      var _ = board.send(1, 1, Request.post("/ballots", board.ballot(0)));
      TestBoard.eventually(
          "it notices",
          () -> {
            Health health = Health.of(board.send(1, 1, Request.get("/health")).join());
            return health.state() == Health.State.CUT_OFF && health.cause().contains("unordered");
          });
      board.lost = _ -> false;
      assertEquals(200, board.ask(1, 1, Request.get("/health")).status());
    }
  }

  /** The same fault keeps it from the others' unordered ballots, which alone would not stop it. */
  @Test
  void aRestartedWorkerWhoseBallotsCannotBeOrderedDoesNotSayThatItServes() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.lost =
          request ->
              request.path().startsWith("/peer/1/spread/")
                  || request.path().equals(PeerProtocol.UNDECIDED);
      board.stop(1, 1);
      board.start(1, 1, Clock.systemUTC());
      Supplier<Health> health = () -> Health.of(board.send(1, 1, Request.get("/health")).join());
      TestBoard.eventually("it serves", () -> health.get().equals(ReplicaStatus.AWAITS_UNORDERED));
      var posted = board.insist(1, 1, Request.post("/ballots", board.ballot(0)));
      TestBoard.eventually("it notices", () -> health.get().cause().contains("gone unordered"));
      board.lost = _ -> false;
      assertEquals(200, posted.join().status());
    }
  }

  @Test
  void aWorkerWhoseSequencerIsDownNamesIt() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      String address = board.manifest.definition().replica(1).sequencer();
      board.stop(1, TestBoard.SEQUENCER);
      TestBoard.eventually(
          "it names its sequencer",
          () -> board.send(1, 1, Request.get("/health")).join().text().contains(address));
      board.start(1, TestBoard.SEQUENCER, Clock.systemUTC());
      board.awaitReady();
    }
  }

  @Test
  void aWorkerNamesASequencerThatHasMovedByItsNewAddress() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1)) {
      String address = board.moveSequencer(1);
      board.start(1, 1, Clock.systemUTC());
      for (int replica = 2; replica <= 4; replica++) {
        board.start(replica, Clock.systemUTC());
      }
      TestBoard.eventually(
          "it names the new address",
          () -> board.send(1, 1, Request.get("/health")).join().text().contains(address));
    }
  }

  @Test
  void aReplicaWithoutAQuorumIsNotReadyUntilItHasOneAgain() throws Exception {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.stop(3);
      board.stop(4);
      Request asked = Request.get("/health");
      TestBoard.eventually("it notices", () -> board.send(1, 1, asked).join().status() != 200);
      Response health = board.send(1, 1, asked).join();
      assertEquals(Health.State.CUT_OFF, Health.of(health).state());
      ReplicaStatus status =
          Json.read(board.ask(1, 1, Request.get("/status")).body(), ReplicaStatus.class);
      assertFalse(status.ready());
      assertEquals(board.manifest.idHex(), status.election());

      board.start(3, Clock.systemUTC());
      assertEquals(200, board.ask(1, 1, Request.get("/health")).status());
    }
  }
}
