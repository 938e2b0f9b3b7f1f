package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.quorate.base.testing.Eventually;

/** Replicas 1 to 7 of ten are authorities' own, and the threshold is four. */
class VouchedBatchesTest {
  private final LocalBoard board;
  private final VouchedBatches vouched;

  VouchedBatchesTest(@TempDir Path folder) {
    board = new LocalBoard(10, folder, new OwnReplicas(List.of(1, 2, 3, 4, 5, 6, 7), 4));
    vouched = new VouchedBatches(board.committee);
  }

  @AfterEach
  void stop() {
    board.close();
  }

  /** All ten ack the member's ballot, and these say that they verified it. */
  private Certificate verifiedBy(int member, Set<Integer> verifiers) {
    BatchHeader header = new BatchHeader(1, 0, List.of(LocalBoard.ballot(member)));
    List<Ack> acks = new ArrayList<>();
    for (int r = 1; r <= 10; r++) {
      boolean verified = verifiers.contains(r);
      byte[][] signed =
          board.committee.signAcks(board.keys.get(r - 1), List.of(header.digest()), verified);
      acks.add(new Ack(r, verified, signed[0]));
    }
    return new Certificate(header, acks);
  }

  /** It comes flagged, as a lying peer's stretch could. */
  private boolean isFlagged(Certificate certificate) {
    return isFlagged(certificate, new Feed.Entry(certificate.header().items().getFirst(), 0));
  }

  private boolean isFlagged(Certificate certificate, Feed.Entry... entries) {
    Feed.Batch logged = new Feed.Batch(certificate.digest(), 1, 0, List.of(entries), true);
    return vouched.mark(List.of(logged)).getFirst().isVouched();
  }

  @Test
  void threeOwnReplicasAndAllThatAreNobodysOwnVouchForNothing() {
    Certificate lie = verifiedBy(0, Set.of(1, 2, 3, 8, 9, 10));
    Certificate honest = verifiedBy(1, Set.of(1, 2, 3, 7));
    assertTrue(vouched.verifiesAll(List.of(lie, honest)));
    assertFalse(isFlagged(lie));
    assertTrue(isFlagged(honest));
  }

  /** A lagging sequencer takes a stretch on the word of f + 1 replicas, which may all lie. */
  @Test
  void anotherBallotUnderTheDigestOfAVouchedBatchIsNotFlagged() {
    Certificate honest = verifiedBy(1, Set.of(1, 2, 3, 7));
    assertTrue(vouched.verifiesAll(List.of(honest)));
    Feed.Entry real = new Feed.Entry(LocalBoard.ballot(1), 0);
    Item forged = new Item(Item.Kind.BALLOT, 1, LocalBoard.ballot(2).leafHash());
    assertTrue(isFlagged(honest, real));
    assertFalse(isFlagged(honest, new Feed.Entry(forged, 0)));
    assertFalse(isFlagged(honest, real, new Feed.Entry(forged, 1)));
  }

  @Test
  void liarsCannotMakeUpTheFourthVoice() {
    Certificate lie = verifiedBy(0, Set.of(1, 2, 3, 8));
    Ack stored = lie.acks().get(3);
    Ack ofAnotherBatch = verifiedBy(1, Set.of(4)).acks().get(3);
    for (Ack fourth :
        List.of(new Ack(4, true, stored.signature()), ofAnotherBatch, lie.acks().getFirst())) {
      List<Ack> acks = new ArrayList<>(lie.acks());
      acks.set(3, fourth);
      var _ = vouched.verifiesAll(List.of(new Certificate(lie.header(), acks)));
      assertFalse(isFlagged(lie));
    }
  }

  @Test
  void theFeedFlagsWhatItsSequencerCheckedAndNotWhatItsDiskHolds() throws IOException {
    board.start(IntStream.rangeClosed(1, 10).toArray());
    List<Certificate> certificates =
        List.of(verifiedBy(0, Set.of(1, 2, 3, 8, 9, 10)), verifiedBy(1, Set.of(2, 3, 4, 5)));
    for (int i = 0; i < certificates.size(); i++) {
      Certificate next = certificates.get(i);
      int size = i + 2;
      Eventually.sees(
          "the commit",
          () -> {
            board.get(1).submit(next);
            return board.get(1).status().size();
          },
          reached -> reached == size);
    }
    assertEquals(List.of(false, true), flags());
    board.stop(1);
    board.start(1);
    var _ = board.awaitCertified(1, 3);
    assertEquals(List.of(false, false), flags());
  }

  private List<Boolean> flags() {
    Feed feed = Feed.decode(board.get(1).feed(1, 0).join().encode());
    return feed.batches().stream().map(Feed.Batch::isVouched).toList();
  }
}
