package org.quorate.replica.sequencer;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.quorate.replica.acks.BatchCertifier;
import org.quorate.replica.acks.BatchCertifier.Actions;
import org.quorate.replica.acks.BatchCertifier.Ask;

/**
 * One origin on a far board whose machines are crowded, on simulated time. Every replica stalls now
 * and then, and the seven own ones most, since they take the posts and share with counters.
 */
class BusyBoardTest {
  private static final OwnReplicas OWN = new OwnReplicas(List.of(1, 2, 3, 4, 5, 6, 7), 4);
  private static final int ORIGIN = 7;
  private static final int BEAT_MS = 32;
  private static final int BATCHES = 2000;
  private static final int ROUND_TRIP_MS = 60;

  private record Answer(long at, Ask<BatchHeader> ask) {}

  private record Figures(
      double vouched, double verifications, double copies, int plannedOnDead, long p50, long p99) {}

  private final Random random = new Random(1);
  private final PriorityQueue<Answer> due =
      new PriorityQueue<>(Comparator.comparingLong(Answer::at));
  private long[][] stalledUntil;
  private final List<Long> waits = new ArrayList<>();
  private final List<BatchHeader> certified = new ArrayList<>();
  private int dead;

  /** The mean of what an own replica's queue adds to a verification. */
  private int ownQueueMs = 15;

  private int vouched;
  private int verifications;
  private int plannedOnDead;
  private int copies;

  /** The first replicas fall silent after a minute, and the figures are of the next. */
  private Figures play(int silent, int workers) {
    stalledUntil = new long[11][workers];
    var certifier =
        new BatchCertifier<BatchHeader>(
            ORIGIN, Collections.nCopies(10, workers), OWN, FakeKeys::checkAcks);
    for (long now = 0; now < 2L * BATCHES * BEAT_MS; now++) {
      if (now == (long) BATCHES * BEAT_MS) {
        dead = silent;
        vouched = 0;
        verifications = 0;
        copies = 0;
        waits.clear();
      }
      stall(now);
      if (now % BEAT_MS == 0) {
        int member = (int) now;
        BatchHeader header = new BatchHeader(ORIGIN, 0, LocalBoard.ballots(member, member + 1));
        Actions<BatchHeader> first = certifier.start(header, header, now);
        long live =
            first.asks().stream().filter(ask -> ask.verify() && ask.replica() > dead).count();
        plannedOnDead += live < 4 ? 1 : 0;
        take(first, now);
      }
      while (!due.isEmpty() && due.element().at() <= now) {
        Ask<BatchHeader> ask = due.remove().ask();
        Ack ack = FakeKeys.ack(ask.replica(), ask.batch().digest(), ask.verify());
        take(certifier.answered(ask, ask.replica() <= dead ? null : ack.signature(), now), now);
      }
      take(certifier.tick(now), now);
      certifier.drop(certified::contains);
      certified.clear();
    }
    Collections.sort(waits);
    return new Figures(
        (double) vouched / BATCHES,
        (double) verifications / BATCHES,
        (double) copies / BATCHES / (9 - silent),
        plannedOnDead,
        waits.get(waits.size() / 2),
        waits.get(waits.size() * 99 / 100));
  }

  private void stall(long now) {
    for (int replica = 1; replica <= 10; replica++) {
      for (int worker = 0; worker < stalledUntil[replica].length; worker++) {
        if (random.nextInt(replica <= 7 ? 700 : 3000) == 0) {
          stalledUntil[replica][worker] = now + (long) (90 * random.nextExponential());
        }
      }
    }
  }

  private void take(Actions<BatchHeader> actions, long now) {
    for (Ask<BatchHeader> ask : actions.asks()) {
      int replica = ask.replica();
      verifications += ask.verify() && replica > dead ? 1 : 0;
      copies += replica > dead && replica != ORIGIN && !ask.isStored() ? 1 : 0;
      long work =
          ask.verify()
              ? 6 + (long) ((replica <= 7 ? ownQueueMs : 5) * random.nextExponential())
              : 3;
      long at = Math.max(now, stalledUntil[replica][ask.worker()]) + work + ROUND_TRIP_MS;
      due.add(new Answer(replica == ORIGIN ? now + 3 : replica <= dead ? now + 2000 : at, ask));
    }
    actions.certifiedInMs().ifPresent(waits::add);
    for (Certificate made : actions.certificates()) {
      vouched += OWN.vouchFor(made) ? 1 : 0;
      certified.add(made.header());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ownReplicasWithRoomVouchThoughTheyStallMoreOften(int silent) {
    ownQueueMs = 5;
    Figures figures = play(silent, 1);
    assertTrue(figures.vouched() > 0.9 && figures.verifications() < 4.3, figures::toString);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3})
  void aBatchSeldomGoesToTwoWorkersOfOneReplica(int silent) {
    Figures figures = play(silent, 8);
    assertTrue(figures.copies() < 1.2, figures::toString);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void receiptsDoNotWaitForOwnReplicasThatHaveQueues(int silent) {
    ownQueueMs = 60;
    Figures figures = play(silent, 1);
    assertTrue(figures.vouched() < 0.1 && figures.p50() < 80, figures::toString);
  }

  @Test
  void batchesAreSoonPlannedWithoutSilentReplicas() {
    Figures figures = play(3, 1);
    assertTrue(figures.plannedOnDead() < 10, figures::toString);
  }
}
