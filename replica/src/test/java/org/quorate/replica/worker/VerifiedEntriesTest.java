package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.sequencer.Ack;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Committee;
import org.quorate.tlog.EntryBundle;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

class VerifiedEntriesTest {
  @TempDir Path folder;

  private static Response ask(TestBoard board, int authority, int replica) {
    return ask(board, authority, replica, 0);
  }

  private static Response ask(TestBoard board, int authority, int replica, int index) {
    try (Network own = HttpNetwork.node(board.election.authorityKeys(authority).tls(), 1)) {
      Endpoint worker = new AddressBook(board.manifest.definition()).publicPort(replica, index);
      return own.send(worker, Request.get("/verified/0/100"), TestBoard.PATIENCE).join();
    }
  }

  private static void order(TestBoard board, Batch batch, IntFunction<Ack> acks) {
    long size = OldCertificateTest.size(board);
    List<Ack> all = IntStream.rangeClosed(1, 4).mapToObj(acks).toList();
    OldCertificateTest.submitUntil(
        board, new Certificate(batch.header(), all), () -> OldCertificateTest.size(board) > size);
  }

  /** All four replicas are authorities' own, and only each one's first worker verifies. */
  @Test
  void fourOwnReplicasVouchThroughAnyWorkerAndThreeThatLogAForgedBallotDoNot() throws IOException {
    try (TestBoard board = new TestBoard(folder, 2).startAll()) {
      byte[] forged = board.ballot(0);
      forged[forged.length - 20] ^= 1;
      Batch lie = Batch.of(4, 0, List.of(forged));
      Committee committee = StoredAckTest.committee(board);
      order(
          board,
          lie,
          r -> {
            byte[] stored = board.spread(PeerProtocol.STORE, lie, r).body();
            var key = board.election.replicaKeys(r).signing();
            return r == 1
                ? new Ack(r, false, stored)
                : new Ack(r, true, committee.signAcks(key, List.of(lie.digest()), true)[0]);
          });
      Batch valid = Batch.of(4, 0, List.of(board.ballot(1)));
      order(
          board, valid, r -> new Ack(r, true, board.spread(PeerProtocol.VERIFY, valid, r).body()));

      for (int index : List.of(0, 1)) {
        Eventually.sees(
            "the valid ballot alone",
            () -> Hash.split(ask(board, 1, 1, index).body()),
            List.of(Merkle.leaf(valid.entries().getFirst()))::equals);
      }
    }
  }

  @Test
  void aReplicaVouchesToItsOwnAuthorityForWhatItVerifiedAndNotForWhatItOnlyHolds()
      throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      board.stop(4);
      List<byte[]> ballots = board.ballots(0, 10);
      List<Long> positions = board.cast(ballots, 1, 1);
      board.start(4, Clock.systemUTC());
      board.awaitReady();

      assertEquals(
          ballots.stream().map(Merkle::leaf).collect(Collectors.toSet()),
          Set.copyOf(Hash.split(ask(board, 1, 1).body())));
      assertEquals(200, ask(board, 4, 4).status());
      assertEquals(0, ask(board, 4, 4).body().length);
      assertEquals(403, ask(board, 2, 1).status());
      assertEquals(403, board.ask(1, 1, Request.get("/verified/0/100")).status());

      List<byte[]> served =
          EntryBundle.decode(board.ask(4, 1, Request.get("/entries/3/5")).body(), 2);
      assertArrayEquals(ballots.get(positions.indexOf(4L)), served.getLast());
      assertEquals(404, board.ask(4, 1, Request.get("/entries/3/50")).status());
      assertEquals(400, board.ask(4, 1, Request.get("/entries/3/300")).status());
    }
  }
}
