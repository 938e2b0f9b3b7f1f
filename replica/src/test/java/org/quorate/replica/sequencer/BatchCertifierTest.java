package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.replica.acks.BatchCertifier;
import org.quorate.replica.acks.BatchCertifier.Ask;

class BatchCertifierTest {
  private static final int BATCHES = 900;

  /** Replica 3 is down, so replica 2 is needed. One of its workers hangs, and one ask is lost. */
  @Test
  void aWorkerThatHasLetABatchTimeOutIsNotWaitedForAgain() {
    var certifier = new BatchCertifier<BatchHeader>(4, List.of(1, 2, 1, 1), FakeKeys::checkAcks);
    BatchHeader header = new BatchHeader(4, 0, LocalBoard.ballots(0, 1));
    List<Ask<BatchHeader>> asks = new ArrayList<>(certifier.start(header, header, 0).asks());
    asks.addAll(certifier.tick(500).asks());
    List<Ask<BatchHeader>> unanswered = asks.stream().filter(ask -> ask.replica() == 2).toList();
    assertEquals(List.of(0, 1), unanswered.stream().map(Ask::worker).toList());

    certifier.tick(1000);
    certifier.answered(unanswered.get(0), null, 2500);
    certifier.answered(unanswered.get(1), null, 2501);
    asks = new ArrayList<>(certifier.tick(2601).asks());
    asks.addAll(certifier.tick(2701).asks());
    assertEquals(
        List.of(0, 1), asks.stream().filter(ask -> ask.replica() == 2).map(Ask::worker).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void theReplicasThatAreUpShareTheVerifyingEvenly(int down) {
    var certifier =
        new BatchCertifier<BatchHeader>(10, Collections.nCopies(10, 1), FakeKeys::checkAcks);
    int[] verified = new int[11];
    for (int batch = 0; batch < BATCHES; batch++) {
      long now = 16L * batch;
      BatchHeader header = new BatchHeader(10, 0, LocalBoard.ballots(batch, batch + 1));
      Queue<Ask<BatchHeader>> asks = new ArrayDeque<>(certifier.start(header, header, now).asks());
      for (Ask<BatchHeader> ask; (ask = asks.poll()) != null; ) {
        byte[] signature = FakeKeys.ack(ask.replica(), header.digest(), ask.verify()).signature();
        verified[ask.replica()] += ask.verify() ? 1 : 0;
        asks.addAll(certifier.answered(ask, ask.replica() <= down ? null : signature, now).asks());
      }
      certifier.drop(_ -> true);
    }
    for (int replica = down + 1; replica <= 9; replica++) {
      assertEquals(3.0 * BATCHES / (9 - down), verified[replica], 3, "replica " + replica);
    }
  }
}
