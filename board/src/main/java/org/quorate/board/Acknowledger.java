package org.quorate.board;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.quorate.board.Admission.Candidate;
import org.quorate.board.Admission.Verdict;
import org.quorate.wire.Batcher;
import org.quorate.wire.Request;
import org.quorate.wire.Response;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies, stores and signs for the batches of other replicas. */
final class Acknowledger implements AutoCloseable {
  /** Bytes of one replica's batches that may be in progress here. */
  private static final int MAX_BYTES_PER_ORIGIN = 16 << 20;

  /** No honest replica sends an invalid entry, so one that does is ignored for this long. */
  private static final Duration PENALTY = Duration.ofSeconds(1);

  /** Batches verified together: enough to fill the lanes, few enough to share among threads. */
  private static final int MAX_TOGETHER = 12;

  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Logger LOG = LoggerFactory.getLogger(Acknowledger.class);

  private final Peers peers;
  private final Admission admission;
  private final Vault vault;
  private final Quota quota;
  private final Batcher<Batch, Verdict> verifier;
  private final AtomicIntegerArray bytesInProgress;
  private final AtomicLongArray ignoredUntil;

  Acknowledger(Replica replica, Admission admission, Vault vault, Quota quota) {
    this.quota = quota;
    this.peers = replica.peers();
    this.admission = admission;
    this.vault = vault;
    bytesInProgress = new AtomicIntegerArray(peers.count() + 1);
    ignoredUntil = new AtomicLongArray(peers.count() + 1);
    for (int origin = 1; origin <= peers.count(); origin++) {
      ignoredUntil.set(origin, System.nanoTime());
    }
    verifier =
        new Batcher<>(
            "verify-peers",
            replica.threads(),
            MAX_TOGETHER,
            Integer.MAX_VALUE,
            replica.pace().dividedBy(2),
            this::judge);
  }

  CompletableFuture<Response> receive(Request request) {
    int origin = peers.sender(request);
    if (ignoredUntil.get(origin) - System.nanoTime() > 0
        || bytesInProgress.get(origin) > MAX_BYTES_PER_ORIGIN) {
      return Response.busy(RETRY).now();
    }
    Batch batch = Batch.decode(request.body());
    if (batch.header().origin() != origin) {
      return Response.text(403, "a replica spreads only its own batches").now();
    }
    if (vault.has(batch)) {
      return vault.keep(batch).thenApply(Response::ok);
    }
    int bytes = request.body().length;
    if (!quota.spend(origin, bytes)) {
      return Response.busy(RETRY, "too few of this replica's batches reach the log").now();
    }
    bytesInProgress.addAndGet(origin, bytes);
    return verifier
        .submit(batch)
        .thenCompose(verdict -> answer(batch, verdict))
        .whenComplete((_, _) -> bytesInProgress.addAndGet(origin, -bytes));
  }

  private CompletableFuture<Response> answer(Batch batch, Verdict verdict) {
    return switch (verdict.kind()) {
      case ADMITTED -> vault.keep(batch).thenApply(Response::ok);
      case EARLY -> Response.busy(RETRY, verdict.cause()).now();
      case INVALID -> {
        int origin = batch.header().origin();
        LOG.warn("replica {} sent an invalid entry: {}", origin, verdict.cause());
        ignoredUntil.set(origin, System.nanoTime() + PENALTY.toNanos());
        yield Response.text(422, verdict.cause()).now();
      }
    };
  }

  /** A batch is as bad as its worst entry. */
  private List<Verdict> judge(List<Batch> batches) {
    List<Candidate> candidates = new ArrayList<>();
    for (Batch batch : batches) {
      for (int i = 0; i < batch.entries().size(); i++) {
        candidates.add(new Candidate(batch.entries().get(i), batch.header().items().get(i)));
      }
    }
    List<Verdict> each = admission.judge(candidates);
    List<Verdict> verdicts = new ArrayList<>();
    int at = 0;
    for (Batch batch : batches) {
      int size = batch.entries().size();
      verdicts.add(
          each.subList(at, at + size).stream()
              .max(Comparator.comparing(Verdict::kind))
              .orElseThrow());
      at += size;
    }
    return verdicts;
  }

  @Override
  public void close() {
    verifier.close();
  }
}
