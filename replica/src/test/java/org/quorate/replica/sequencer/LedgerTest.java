package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.quorate.replica.sequencer.Item.Kind;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Merkle;

class LedgerTest {
  private final Ledger ledger = new Ledger(LocalBoard.MANIFEST, LocalBoard.LIMITS);

  private static Hash leaf(int content) {
    return Merkle.leaf(new byte[] {(byte) content});
  }

  private boolean offer(Kind kind, int key, int content) {
    return ledger.offer(new Item(kind, key, leaf(content).bytes()));
  }

  @Test
  void theLogIsTheManifestThenFirstBallotsThenOneCloseThenOpenings() {
    assertTrue(offer(Kind.BALLOT, 41_999_999, 1));
    assertFalse(offer(Kind.BALLOT, 41_999_999, 2));
    assertFalse(offer(Kind.OPENING, 1, 3));
    assertTrue(offer(Kind.CLOSE, 0, 4));
    assertFalse(offer(Kind.CLOSE, 0, 5));
    assertFalse(offer(Kind.BALLOT, 0, 6));
    assertTrue(offer(Kind.OPENING, 1, 3));
    assertFalse(offer(Kind.OPENING, 1, 3));
    assertEquals(
        Merkle.root(List.of(LocalBoard.MANIFEST, leaf(1), leaf(4), leaf(3))), ledger.head().root());
  }

  @Test
  void eachAuthorityHasRoomForFourOpenings() {
    offer(Kind.CLOSE, 0, 0);
    assertEquals(4, IntStream.range(1, 9).filter(i -> offer(Kind.OPENING, 1, i)).count());
    assertTrue(offer(Kind.OPENING, 2, 9));
  }
}
