package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.base.testing.Outage;
import org.quorate.base.testing.Outage.State;
import org.quorate.replica.acks.BatchCertifier;
import org.quorate.replica.acks.BatchCertifier.Actions;
import org.quorate.replica.acks.BatchCertifier.Ask;

class BatchCertifierTest {
  private static final int BATCHES = 900;

  /** The ms after which the host reports an ask as failed. */
  private static final int TIMEOUT = 2_000;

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

  /**
   * B952. Replica 1 is gone. At first all others hang too, so none of their workers stays quick.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 4_000})
  void aBatchIsCertifiedInEveryOutageThatLeavesAQuorum(int hang) {
    for (Outage outage : Outage.all(3, 1)) {
      var certifier =
          new BatchCertifier<BatchHeader>(
              4, Collections.nCopies(4, outage.processes()), FakeKeys::checkAcks);
      BatchHeader header = new BatchHeader(4, 0, LocalBoard.ballots(0, 1));
      Queue<Actions<BatchHeader>> due =
          new ArrayDeque<>(List.of(certifier.start(header, header, 0)));
      Map<Ask<BatchHeader>, Long> sentAt = new LinkedHashMap<>();
      boolean certified = false;
      for (long now = 0; !certified; now += 10) {
        assertTrue(now < hang + 2 * TIMEOUT, () -> "no certificate in " + outage);
        for (var sent : List.copyOf(sentAt.entrySet())) {
          Ask<BatchHeader> ask = sent.getKey();
          State state = ask.replica() == 4 ? State.WELL : outage.of(ask.replica(), ask.worker());
          state = state.answers() && sent.getValue() < hang ? State.SILENT : state;
          if (now - sent.getValue() >= Math.min(state.takes, TIMEOUT)) {
            sentAt.remove(ask);
            byte[] signature =
                FakeKeys.ack(ask.replica(), header.digest(), ask.verify()).signature();
            due.add(certifier.answered(ask, state.answers() ? signature : null, now));
          }
        }
        due.add(certifier.tick(now));
        for (Actions<BatchHeader> actions; (actions = due.poll()) != null; ) {
          certified |= !actions.certificates().isEmpty();
          for (Ask<BatchHeader> ask : actions.asks()) {
            sentAt.put(ask, now);
          }
        }
      }
    }
  }

  /** The patience is 150 ms at first. Replica 3 refuses just before it ends. */
  @Test
  void aRefusalDoesNotPutOffTheWaitForAHungWorker() {
    var certifier = new BatchCertifier<BatchHeader>(4, List.of(1, 2, 1, 1), FakeKeys::checkAcks);
    BatchHeader header = new BatchHeader(4, 0, LocalBoard.ballots(0, 1));
    certifier.start(header, header, 0).asks().stream()
        .filter(ask -> ask.replica() == 3)
        .forEach(ask -> certifier.answered(ask, null, 140));
    assertTrue(
        certifier.tick(160).asks().stream()
            .anyMatch(ask -> ask.replica() == 2 && ask.worker() == 1));
  }

  /**
   * B760. Nothing fails, but every worker's queue is 1.5 s long. Of any 2f + 1, f + 1 are honest.
   */
  @Test
  void aBoardThatIsBehindIsNotAskedForEverMoreVerifications() {
    int verifications = verificationsWithin(1_500);
    assertTrue(verifications <= 7, verifications + " verifications of one batch");
  }

  private static int verificationsWithin(int millis) {
    var certifier =
        new BatchCertifier<BatchHeader>(10, Collections.nCopies(10, 2), FakeKeys::checkAcks);
    BatchHeader header = new BatchHeader(10, 0, LocalBoard.ballots(0, 1));
    Queue<Ask<BatchHeader>> asks = new ArrayDeque<>(certifier.start(header, header, 0).asks());

    int verifications = 0;
    for (long now = 1; now < millis; now++) {
      asks.addAll(certifier.tick(now).asks());

      for (Ask<BatchHeader> ask; (ask = asks.poll()) != null; ) {
        verifications += ask.verify() ? 1 : 0;
        if (!ask.verify() || ask.replica() == 10) {
          Ack ack = FakeKeys.ack(ask.replica(), header.digest(), ask.verify());
          asks.addAll(certifier.answered(ask, ack.signature(), now).asks());
        }
      }
    }
    return verifications;
  }

  /** B1501. Replicas 1 and 2 store at once, and hold every request to verify for ever. */
  @Test
  void liarsWithManyWorkersDoNotTakeEveryVerifiersPlace() {
    var certifier =
        new BatchCertifier<BatchHeader>(7, List.of(3, 3, 1, 1, 1, 1, 1), FakeKeys::checkAcks);
    BatchHeader header = new BatchHeader(7, 0, LocalBoard.ballots(0, 1));
    List<Ask<BatchHeader>> open = new ArrayList<>(certifier.start(header, header, 0).asks());
    boolean certified = false;
    for (long now = 1; now < TIMEOUT && !certified; now++) {
      open.addAll(certifier.tick(now).asks());
      for (Ask<BatchHeader> ask : List.copyOf(open)) {
        // The honest ones are late at first, so the liars seem the better choice.
        if (ask.replica() <= 2 ? !ask.verify() : now > 400) {
          open.remove(ask);
          Ack ack = FakeKeys.ack(ask.replica(), header.digest(), ask.verify());
          Actions<BatchHeader> actions = certifier.answered(ask, ack.signature(), now);
          open.addAll(actions.asks());
          certified |= !actions.certificates().isEmpty();
        }
      }
    }
    assertTrue(certified, "it waits for " + open.stream().map(Ask::replica).toList());
  }

  /** Answers take a round trip of 60 ms, and 5 more to verify. */
  private static long certifyFarApart(
      BatchCertifier<BatchHeader> certifier, int batch, int silentVerifiers) {
    long start = 200L * batch;
    BatchHeader header = new BatchHeader(10, 0, LocalBoard.ballots(batch, batch + 1));
    Queue<Actions<BatchHeader>> due =
        new ArrayDeque<>(List.of(certifier.start(header, header, start)));
    List<Integer> silent =
        due.element().asks().stream()
            .filter(ask -> ask.verify() && ask.replica() != 10)
            .limit(silentVerifiers)
            .map(Ask::replica)
            .toList();
    Map<Ask<BatchHeader>, Long> answerAt = new LinkedHashMap<>();
    for (long now = start; ; now++) {
      for (var answer : answerAt.entrySet()) {
        Ask<BatchHeader> ask = answer.getKey();
        if (answer.getValue() == now && !silent.contains(ask.replica())) {
          Ack ack = FakeKeys.ack(ask.replica(), header.digest(), ask.verify());
          due.add(certifier.answered(ask, ack.signature(), now));
        }
      }
      due.add(certifier.tick(now));
      for (Actions<BatchHeader> actions; (actions = due.poll()) != null; ) {
        if (!actions.certificates().isEmpty()) {
          certifier.drop(_ -> true);
          return now - start;
        }
        for (Ask<BatchHeader> ask : actions.asks()) {
          answerAt.put(ask, now + (ask.verify() ? 65 : 60));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void farApartSilentVerifiersCostLittleOverARoundTrip(int silent) {
    var certifier =
        new BatchCertifier<BatchHeader>(10, Collections.nCopies(10, 1), FakeKeys::checkAcks);
    for (int batch = 0; batch < 20; batch++) {
      assertEquals(65, certifyFarApart(certifier, batch, 0));
    }
    long waited = certifyFarApart(certifier, 20, silent);
    assertTrue(waited <= 170, waited + " ms");
  }

  @Test
  void aWorkerLacksAcksOnlyWhileItsBallotsGetNone() {
    var certifier =
        new BatchCertifier<BatchHeader>(10, Collections.nCopies(10, 1), FakeKeys::checkAcks);
    assertEquals(65, certifyFarApart(certifier, 0, 0));
    assertFalse(certifier.lacksAcks(5000));
    BatchHeader header = new BatchHeader(10, 0, LocalBoard.ballots(1, 2));
    certifier.start(header, header, 5000);
    assertFalse(certifier.lacksAcks(5170));
    assertTrue(certifier.lacksAcks(5300));
    certifier.drop(_ -> true);
    assertFalse(certifier.lacksAcks(5300));
  }

  @Test
  void originsWithACommonTurnAskTheSameVerifiers() {
    for (int origin : List.of(2, 5, 8)) {
      BatchHeader header = new BatchHeader(origin, 0, LocalBoard.ballots(0, 1));
      List<Ask<BatchHeader>> asks =
          new BatchCertifier<BatchHeader>(origin, Collections.nCopies(10, 1), FakeKeys::checkAcks)
              .start(header, header, OptionalLong.of(9), 0)
              .asks();
      assertEquals(
          List.of(origin, 9, 10, 1), asks.stream().filter(Ask::verify).map(Ask::replica).toList());
    }
  }

  /** Replica 1 takes 12 ms more to verify, which is too little to be found slow. */
  @Test
  void aBusyReplicaIsAskedToVerifyLess() {
    var certifier =
        new BatchCertifier<BatchHeader>(10, Collections.nCopies(10, 1), FakeKeys::checkAcks);
    int[] verified = new int[11];
    for (int batch = 0; batch < BATCHES; batch++) {
      BatchHeader header = new BatchHeader(10, 0, LocalBoard.ballots(batch, batch + 1));
      List<Ask<BatchHeader>> asks =
          new ArrayList<>(certifier.start(header, header, 100L * batch).asks());
      asks.sort(Comparator.comparing(ask -> ask.replica() == 1));
      for (Ask<BatchHeader> ask : asks) {
        verified[ask.replica()] += ask.verify() ? 1 : 0;
        certifier.answered(
            ask,
            FakeKeys.ack(ask.replica(), header.digest(), ask.verify()).signature(),
            100L * batch + (ask.replica() == 1 ? 72 : 60));
      }
      certifier.drop(_ -> true);
    }
    assertEquals(0.85, (double) verified[1] / verified[2], 0.08);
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

  /** How often each of ten replicas is among a certificate's verifiers, and then how many vouch. */
  private static int[] verifiersWithOwnReplicas(int origin, int down, boolean commonTurns) {
    OwnReplicas own = new OwnReplicas(List.of(1, 2, 3, 4, 5, 6, 7), 4);
    var certifier =
        new BatchCertifier<BatchHeader>(
            origin, Collections.nCopies(10, 1), own, FakeKeys::checkAcks);
    int[] counts = new int[12];
    for (int batch = 0; batch < BATCHES; batch++) {
      long now = 16L * batch;
      BatchHeader header = new BatchHeader(origin, 0, LocalBoard.ballots(batch, batch + 1));
      OptionalLong turn = commonTurns ? OptionalLong.of(batch) : OptionalLong.empty();
      Queue<Ask<BatchHeader>> asks =
          new ArrayDeque<>(certifier.start(header, header, turn, now).asks());
      for (Ask<BatchHeader> ask; (ask = asks.poll()) != null; ) {
        byte[] signature = FakeKeys.ack(ask.replica(), header.digest(), ask.verify()).signature();
        var actions = certifier.answered(ask, ask.replica() <= down ? null : signature, now);
        asks.addAll(actions.asks());
        for (Certificate made : actions.certificates()) {
          made.acks().forEach(ack -> counts[ack.replica()] += ack.verified() ? 1 : 0);
          counts[11] += own.vouchFor(made) ? 1 : 0;
        }
      }
      certifier.drop(_ -> true);
    }
    return counts;
  }

  @ParameterizedTest
  @CsvSource({"7, 0, false", "7, 1, false", "10, 0, false", "10, 1, false", "10, 0, true"})
  void whileSixOwnReplicasAreQuickTheyShareTheVerifyingAndVouch(
      int origin, int down, boolean commonTurns) {
    int[] counts = verifiersWithOwnReplicas(origin, down, commonTurns);
    assertEquals(BATCHES, counts[11], down);
    double share = origin == 7 ? 3.0 / (6 - down) : 4.0 / (7 - down);
    for (int replica = down + 1; replica <= 6; replica++) {
      assertEquals(share * BATCHES, counts[replica], 4, "replica " + replica);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void withFewerQuickOwnReplicasAllThatAreUpShareTheVerifying(int down) {
    int[] counts = verifiersWithOwnReplicas(10, down, false);
    assertEquals(BATCHES, counts[10], 2);
    for (int replica = down + 1; replica <= 9; replica++) {
      assertEquals(3.0 * BATCHES / (9 - down), counts[replica], 4, "replica " + replica);
    }
  }

  /** Answers take 60 ms, and verified ones this much more. Gives the share that is vouched for. */
  private static double vouchedShare(IntUnaryOperator extraMsOfReplica, int[] asked) {
    OwnReplicas own = new OwnReplicas(List.of(1, 2, 3, 4, 5, 6, 7), 4);
    var certifier =
        new BatchCertifier<BatchHeader>(7, Collections.nCopies(10, 1), own, FakeKeys::checkAcks);
    int vouched = 0;
    for (int batch = 0; batch < BATCHES; batch++) {
      long start = 200L * batch;
      BatchHeader header = new BatchHeader(7, 0, LocalBoard.ballots(batch, batch + 1));
      var due = new PriorityQueue<Map.Entry<Long, Ask<BatchHeader>>>(Map.Entry.comparingByKey());
      List<Ask<BatchHeader>> asks = certifier.start(header, header, start).asks();
      for (long now = start; !asks.isEmpty() || !due.isEmpty(); ) {
        for (Ask<BatchHeader> ask : asks) {
          asked[ask.replica()] += ask.verify() ? 1 : 0;
          int extra = ask.verify() ? extraMsOfReplica.applyAsInt(ask.replica()) : 0;
          due.add(Map.entry(now + (ask.replica() == 7 ? 1 : 60 + extra), ask));
        }
        now = due.element().getKey();
        Ask<BatchHeader> ask = due.remove().getValue();
        byte[] signature = FakeKeys.ack(ask.replica(), header.digest(), ask.verify()).signature();
        var actions = certifier.answered(ask, signature, now);
        vouched += actions.certificates().stream().anyMatch(own::vouchFor) ? 1 : 0;
        asks = actions.asks();
      }
      certifier.drop(_ -> true);
    }
    return (double) vouched / BATCHES;
  }

  @Test
  void ownReplicasStillVouchWhenEveryReplicaIsLateNowAndThen() {
    Random random = new Random(1);
    double share = vouchedShare(_ -> random.nextInt(10) == 0 ? 80 : 0, new int[11]);
    assertTrue(share > 0.85, share + " of the batches");
  }

  @Test
  void anOwnReplicaThatStoresPromptlyAndVerifiesLateIsPassedOver() {
    int[] asked = new int[11];
    double share = vouchedShare(replica -> replica == 1 ? 80 : 0, asked);
    assertTrue(share > 0.95, share + " of the batches");
    assertTrue(asked[1] < BATCHES / 20, "it was asked " + asked[1] + " times");
  }
}
