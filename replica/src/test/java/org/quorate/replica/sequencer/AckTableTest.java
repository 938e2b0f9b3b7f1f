package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.quorate.consensus.Membership;

/** Replica 1 of four gathers acks. */
class AckTableTest {
  private static final Membership FOUR = new Membership(4);

  private final AckTable table =
      new AckTable(
          FOUR,
          all -> all.stream().allMatch(one -> FakeKeys.isValid(FOUR, one)),
          FakeKeys::checkAcks);
  private long now;

  private static BatchHeader batch(int number) {
    return new BatchHeader(2, 0, List.of(LocalBoard.ballot(number)));
  }

  private void ack(int number, boolean verified, int... signers) {
    BatchHeader header = batch(number);
    for (int signer : signers) {
      Ack ack = FakeKeys.ack(signer, header.digest(), verified);
      table.add(signer, new BatchAck(header.digest(), ack), signer == 1 ? header : null, now);
    }
  }

  private void forge(int number, int from, int signer) {
    table.add(
        from, new BatchAck(batch(number).digest(), new Ack(signer, true, new byte[64])), null, now);
  }

  private List<Set<Integer>> signers() {
    return table.take(_ -> true, now).stream().map(one -> Set.copyOf(one.signers())).toList();
  }

  @Test
  void aCertificateNeedsAQuorumMoreThanFVerifiersAndTheHeader() {
    ack(0, false, 1, 2);
    ack(0, true, 3);
    ack(1, true, 2, 3, 4);
    assertEquals(List.of(), signers());
    ack(0, true, 2);
    assertEquals(List.of(Set.of(1, 2, 3)), signers());
    assertEquals(List.of(), signers());
  }

  @Test
  void aForgerIsLeftOutForTenSecondsAndCannotFrameAnother() {
    forge(0, 2, 2);
    ack(0, true, 1, 3);
    ack(0, false, 4);
    forge(0, 2, 3);
    assertEquals(List.of(Set.of(1, 3, 4)), signers());
    ack(1, true, 1, 2, 3);
    assertEquals(List.of(), signers());
    now += AckTable.DISTRUST_MS;
    ack(2, true, 1, 2, 3);
    assertEquals(List.of(Set.of(1, 2, 3)), signers());
  }

  @Test
  void aFloodFillsOnlyItsSendersShareAndOnlyForASecond() {
    for (int number = 0; number < AckTable.MAX_PER_SIGNER; number++) {
      ack(10 + number, true, 2);
    }
    ack(0, true, 1, 2, 3);
    ack(1, true, 1, 3, 4);
    assertEquals(List.of(Set.of(1, 3, 4)), signers());
    now += AckTable.KEPT_MS;
    ack(2, true, 1, 2, 3);
    assertEquals(List.of(Set.of(1, 2, 3)), signers());
  }
}
