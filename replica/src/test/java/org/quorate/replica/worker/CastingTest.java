package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.boardclient.reading.Proven;
import org.quorate.lab.fixture.memory.Altered;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.protocol.scheme.BallotScheme;

/** A healthy board. Each test has members of its own. */
class CastingTest {
  private static TestBoard board;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    board = new TestBoard(folder, 1).startAll();
  }

  @AfterAll
  static void stop() throws IOException {
    board.close();
  }

  private static Response post(int replica, byte[] ballot) {
    return board.ask(replica, 1, Request.post("/ballots", ballot));
  }

  private static byte[] spoiled(int member) throws IOException {
    return Altered.spoiled(BallotScheme.of(board.manifest).decode(board.ballot(member)))
        .sign(board.manifest, board.keys(member, member + 1).getFirst());
  }

  @Test
  void everyBallotGetsItsOwnPositionAndTheSameOneFromAnyReplica() throws IOException {
    List<byte[]> ballots = board.ballots(0, 100);
    List<Long> positions = board.cast(ballots, 1, 1, 2, 3, 4);
    assertEquals(100, Set.copyOf(positions).size());
    assertEquals(positions, board.cast(ballots, 1, 3, 1));
  }

  @Test
  void ofTwoRacingBallotsOneWinsAndTheOtherIsShownIt() throws IOException {
    for (int member = 100; member < 110; member++) {
      List<byte[]> rivals = List.of(board.ballot(member), board.ballot(member));
      var first = board.insist(1, 1, Request.post("/ballots", rivals.get(0)));
      var second = board.insist(2, 1, Request.post("/ballots", rivals.get(1)));
      List<Response> answers = List.of(first.join(), second.join());
      int winner = answers.get(0).status() == 200 ? 0 : 1;
      assertEquals(409, answers.get(1 - winner).status());
      Proven earlier = Proven.decode(answers.get(1 - winner).body());
      assertArrayEquals(rivals.get(winner), earlier.entry());
      assertEquals(
          board.position(answers.get(winner), rivals.get(winner)),
          earlier.verify(board.manifest.policy()).index());
    }
  }

  @Test
  void anInvalidBallotDoesNotUseUpTheCredential() throws IOException {
    assertEquals(422, post(1, spoiled(110)).status());
    assertEquals(404, board.ask(1, 1, Request.get("/members/110")).status());
    byte[] good = board.ballot(110);
    assertTrue(board.position(post(1, good), good) > 0);
    assertArrayEquals(
        good, Proven.decode(board.ask(1, 1, Request.get("/members/110")).body()).entry());
  }

  @Test
  void badRequestsGetClearRefusals() {
    assertEquals(422, post(1, new byte[0]).status());
    assertEquals(422, post(1, board.election.scheduledClose()).status());
    assertEquals(413, post(1, new byte[5000]).status());
    assertEquals(
        409, board.ask(1, 1, Request.post("/close", board.election.scheduledClose())).status());
    Stream.of("/members/400", "/members/-1", "/members/", "/consistency/0/1", "/tile/x")
        .forEach(path -> assertEquals(400, board.ask(1, 1, Request.get(path)).status(), path));
    Stream.of("/tile/entries/999", "/consistency/1/9999", "/tables/../keys", "/tables/1")
        .forEach(path -> assertEquals(404, board.ask(1, 1, Request.get(path)).status(), path));
  }

  @Test
  void anElectionOfVersion2StillHasItsTablesServed(@TempDir Path folder) throws IOException {
    try (TestBoard old = new TestBoard(folder, 1, election -> election.version(2)).startAll()) {
      assertEquals(404, old.ask(1, 1, Request.get("/tables/8")).status());
      assertEquals(200, old.ask(1, 1, Request.get("/tables/3")).status());
    }
  }

  @Test
  void aFloodOfBadBallotsIsMostlyRefusedUnverifiedWhileVotersGetThrough() throws IOException {
    Request bad = Request.post("/ballots", spoiled(120));
    List<byte[]> honest = board.ballots(121, 141);
    Endpoint target = new AddressBook(board.manifest.definition()).publicPorts(1).getFirst();
    try (Network flooder = board.client.withOwnConnections()) {
      long began = System.nanoTime();
      var flood =
          IntStream.range(0, 5000)
              .mapToObj(_ -> flooder.send(target, bad, TestBoard.PATIENCE))
              .toList();
      assertEquals(20, Set.copyOf(board.cast(honest, 1, 1)).size());
      long verified = flood.stream().filter(answer -> answer.join().status() == 422).count();
      double seconds = (System.nanoTime() - began) / 1e9;
      assertTrue(verified <= 64 + 240 * (seconds + 0.2), verified + " in " + seconds + " s");
      assertTrue(
          flood.stream().allMatch(answer -> Set.of(422, 503).contains(answer.join().status())));
    }
  }

  @Test
  void earlyClosesDoNotPayForBadBallots() throws IOException {
    Request bad = Request.post("/ballots", spoiled(145));
    Request early = Request.post("/close", board.election.scheduledClose());
    Endpoint target = new AddressBook(board.manifest.definition()).publicPorts(3).getFirst();
    try (Network flooder = board.client.withOwnConnections()) {
      for (int round = 0; round < 12; round++) {
        IntStream.range(0, 20)
            .mapToObj(_ -> flooder.send(target, early, TestBoard.PATIENCE))
            .toList()
            .forEach(CompletableFuture::join);
      }
      long began = System.nanoTime();
      var flood =
          IntStream.range(0, 250)
              .mapToObj(_ -> flooder.send(target, bad, TestBoard.PATIENCE))
              .toList();
      long verified = flood.stream().filter(answer -> answer.join().status() == 422).count();
      double seconds = (System.nanoTime() - began) / 1e9;
      assertTrue(verified <= 240 * (seconds + 0.2), verified + " in " + seconds + " s");
    }
  }

  @Test
  void aLyingReplicaGetsNoAckForABadBallotOrAnEarlyCloseAndNoFeed() throws IOException {
    var victim = board.manifest.definition().replica(2);
    Pin pin = Pin.of(victim.pin());
    Endpoint worker = new Endpoint(victim.workers().getFirst().peerAddress(), pin);
    try (Network liar = HttpNetwork.node(board.election.replicaKeys(4).tls(), 1)) {
      assertEquals(403, spread(liar, worker, Batch.of(3, 0, List.of(board.ballot(150)))));
      assertEquals(
          503, spread(liar, worker, Batch.of(4, 0, List.of(board.election.scheduledClose()))));
      assertEquals(200, spread(liar, worker, Batch.of(4, 0, List.of(board.ballot(150)))));
      assertEquals(
          422, spread(liar, worker, Batch.of(4, 0, List.of(board.ballot(151), spoiled(152)))));
      assertEquals(
          403,
          liar.send(
                  new Endpoint(victim.sequencer(), pin),
                  Request.get(PeerProtocol.FEED + "1/0"),
                  TestBoard.PATIENCE)
              .join()
              .status());
    }
  }

  @Test
  void aLyingReplicaCannotFillADiskWithRepeats() throws IOException {
    byte[] logged = board.ballot(160);
    board.cast(List.of(logged), 1, 1);
    var victim = board.manifest.definition().replica(1);
    Endpoint worker = new Endpoint(victim.workers().getFirst().peerAddress(), Pin.of(victim.pin()));
    List<byte[]> junk = Collections.nCopies(Batch.MAX_ENTRIES, logged);
    long each = Batch.of(3, 0, junk).encode().length;
    try (Network liar = HttpNetwork.node(board.election.replicaKeys(3).tls(), 1)) {
      long began = System.nanoTime();
      long stored =
          IntStream.range(0, 300)
                  .filter(lane -> spread(liar, worker, Batch.of(3, lane, junk)) == 200)
                  .count()
              * each;
      double seconds = (System.nanoTime() - began) / 1e9;
      assertTrue(300 * each > 96 << 20);
      assertTrue(stored <= (64 << 20) + each + seconds * (16 << 10), stored + " bytes");
    }
    assertEquals(5, Set.copyOf(board.cast(board.ballots(161, 166), 1, 1)).size());
  }

  private static int spread(Network from, Endpoint to, Batch batch) {
    return from.send(to, Request.post(PeerProtocol.VERIFY, batch.encode()), TestBoard.PATIENCE)
        .join()
        .status();
  }
}
