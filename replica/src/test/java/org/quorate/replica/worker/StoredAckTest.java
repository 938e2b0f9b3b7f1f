package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.group.VerifyingKey;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Pin;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.sequencer.Ack;
import org.quorate.replica.sequencer.Certificate;
import org.quorate.replica.sequencer.Committee;

/** What lying replica 4 can get from real workers by asking them to store and not to verify. */
class StoredAckTest {
  private static final int LIAR = 4;

  @TempDir Path folder;

  @Test
  void acksForStoringCertifyNoInvalidBallotHoweverTheyAreLabelled() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1).startAll()) {
      Committee committee = committee(board);
      Batch batch = Batch.of(LIAR, 0, List.of(spoiled(board.ballot(0))));
      byte[] own =
          committee
              .signAcks(board.election.replicaKeys(LIAR).signing(), List.of(batch.digest()), true)[
              0];
      List<Ack> honest = new ArrayList<>();
      for (int replica = 1; replica <= 2; replica++) {
        honest.add(new Ack(replica, false, store(board, replica, batch).body()));
      }
      assertArrayEquals(new boolean[] {true, true}, committee.checkAcks(batch.digest(), honest));

      for (boolean relabelled : List.of(false, true)) {
        Ack second = new Ack(2, relabelled, honest.getLast().signature());
        List<Ack> acks = List.of(honest.getFirst(), second, new Ack(LIAR, true, own));
        assertFalse(committee.verifies(new Certificate(batch.header(), acks)));
      }
    }
  }

  @Test
  void nothingIsStoredThatIsEarlyOrForged() throws IOException {
    try (TestBoard board = new TestBoard(folder, 1, election -> election.spares(1)).startAll()) {
      int spare = TestBoard.MEMBERS;
      byte[] amendment = board.election.amendment(0, spare);
      assertEquals(503, status(board, board.ballot(spare)), "the credential is inactive");
      assertEquals(503, status(board, board.election.scheduledClose()));
      assertEquals(200, status(board, amendment));
      assertEquals(422, status(board, spoiled(amendment)));
    }
  }

  static Committee committee(TestBoard board) {
    return new Committee(
        board.manifest.id(),
        board.manifest.definition().replicas().stream()
            .map(replica -> VerifyingKey.decode(replica.signingKey()))
            .toList());
  }

  private static int status(TestBoard board, byte[] entry) {
    return store(board, 1, Batch.of(LIAR, 0, List.of(entry))).status();
  }

  private static Response store(TestBoard board, int replica, Batch batch) {
    var victim = board.manifest.definition().replica(replica);
    Endpoint worker = new Endpoint(victim.workers().getFirst().peerAddress(), Pin.of(victim.pin()));
    try (Network liar = HttpNetwork.node(board.election.replicaKeys(LIAR).tls(), 1)) {
      return liar.send(worker, Request.post(PeerProtocol.STORE, batch.encode()), TestBoard.PATIENCE)
          .join();
    }
  }

  private static byte[] spoiled(byte[] signed) {
    signed[signed.length - 20] ^= 1;
    return signed;
  }
}
