package org.quorate.replica.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.boardclient.addresses.AddressBook;
import org.quorate.net.Endpoint;
import org.quorate.net.HttpNetwork;
import org.quorate.net.Network;
import org.quorate.net.Request;
import org.quorate.protocol.ballot.BallotRoots;
import org.quorate.protocol.batch.Roots;
import org.quorate.protocol.encoding.Format;

/** What a lying replica gets for its batches. Each test has a pair of replicas to itself. */
class LyingOriginTest {
  private static TestBoard board;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    board = new TestBoard(folder, 1, election -> election.spares(1)).startAll();
  }

  @AfterAll
  static void stop() throws IOException {
    board.close();
  }

  private static int status(String route, int liar, int victim, byte[] entry) {
    return board.spread(route, Batch.of(liar, 0, List.of(entry)), victim).status();
  }

  private static byte[] forged(byte[] signed) {
    byte[] copy = signed.clone();
    copy[copy.length - 20] ^= 1;
    return copy;
  }

  @Test
  void aScrapThatOnlyBeginsAsABallotIsNotStored() {
    assertEquals(422, status(PeerProtocol.STORE, 4, 1, Format.BALLOT.writer().u32(10).bytes()));
  }

  @Test
  void aBallotPastTheRollIsInvalid() throws IOException {
    byte[] ballot = board.ballot(11);
    ByteBuffer.wrap(ballot).putInt(2, 1 << 20);
    assertEquals(422, status(PeerProtocol.STORE, 4, 2, ballot));
  }

  @Test
  void aForgedBallotOfAMemberWhoHasVotedIsNotVouchedFor() throws IOException {
    byte[] ballot = board.ballot(12);
    board.cast(List.of(ballot), 1, 3);
    assertEquals(200, status(PeerProtocol.VERIFY, 4, 3, board.ballot(12)));
    assertEquals(422, status(PeerProtocol.VERIFY, 4, 3, forged(ballot)));
  }

  @Test
  void falseRootsDoNotKeepAValidBallotFromItsAck() throws IOException {
    BallotRoots roots = new BallotRoots(new Roots(board.ballot(15)), new Roots(new byte[5]));
    Batch batch = Batch.of(2, 0, List.of(board.ballot(14))).withRoots(List.of(roots));
    assertNotEquals(batch.encode().length, batch.encodeForVerifier().length);
    assertEquals(200, board.spread(PeerProtocol.VERIFY, batch, 4).status());
  }

  @Test
  void aForgedAmendmentThatTheLogHasNoRoomForIsNotVouchedFor() {
    byte[] amendment = board.election.amendment(13, TestBoard.MEMBERS);
    assertEquals(200, board.ask(1, 1, Request.post("/amendments", amendment)).status());
    assertEquals(422, status(PeerProtocol.VERIFY, 3, 1, forged(amendment)));
  }

  /** As honest replicas do with their last batches, while others refuse those as late. */
  @Test
  void aBatchThatIsRefusedForNowCostsNoQuotaHoweverOftenItComes() throws IOException {
    List<byte[]> entries =
        new ArrayList<>(Collections.nCopies(Batch.MAX_ENTRIES - 1, board.ballot(15)));
    entries.addFirst(board.election.scheduledClose());
    Batch batch = Batch.of(2, 0, entries);
    try (Network origin = HttpNetwork.node(board.election.replicaKeys(2).tls(), 1)) {
      for (long sent = 0; sent < 1.5 * Quota.BURST_BYTES; sent += batch.encode().length) {
        assertEquals(503, board.spread(origin, PeerProtocol.STORE, batch, 4).status());
      }
    }
    assertEquals(200, status(PeerProtocol.STORE, 2, 4, board.ballot(15)));
  }

  @Test
  void anotherReplicaMayNotAskWhatASiblingMay() throws IOException {
    try (Network other = HttpNetwork.node(board.election.replicaKeys(2).tls(), 1)) {
      Endpoint worker = new AddressBook(board.manifest.definition()).peerPorts(1).getFirst();
      Request copy = Request.post(PeerProtocol.COPY, Batch.of(2, 0, board.ballots(0, 1)).encode());
      assertEquals(403, other.send(worker, copy, TestBoard.PATIENCE).join().status());
    }
  }

  @Test
  void askingAgainAndAgainForOneBatchToBeVerifiedUsesUpTheQuota() throws IOException {
    Batch batch = Batch.of(3, 0, Collections.nCopies(Batch.MAX_ENTRIES, board.ballot(14)));
    long asks = 2 * Quota.BURST_BYTES / batch.encode().length;
    try (Network liar = HttpNetwork.node(board.election.replicaKeys(3).tls(), 1)) {
      assertEquals(200, board.spread(liar, PeerProtocol.VERIFY, batch, 2).status());
      assertTrue(
          LongStream.range(0, asks)
              .anyMatch(_ -> board.spread(liar, PeerProtocol.VERIFY, batch, 2).status() == 503),
          "it was verified " + asks + " times");
    }
  }
}
