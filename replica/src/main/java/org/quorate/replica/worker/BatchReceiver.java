package org.quorate.replica.worker;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.quorate.net.Request;
import org.quorate.net.Response;
import org.quorate.replica.acks.BatchAcker;
import org.quorate.replica.worker.Admission.Candidate;
import org.quorate.replica.worker.Admission.Verdict;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes other replicas' batches, within each one's limits, and answers with acks. */
final class BatchReceiver implements BatchAcker<Batch> {
  /** Bytes of one replica's batches that may be in progress here. */
  private static final int MAX_BYTES_PER_ORIGIN = 16 << 20;

  /** No honest replica sends an invalid entry, so one that does is ignored for this long. */
  private static final Duration PENALTY = Duration.ofSeconds(1);

  private static final Duration RETRY = Duration.ofMillis(200);
  private static final Logger LOG = LoggerFactory.getLogger(BatchReceiver.class);

  private final PeerPorts peers;
  private final Admission admission;
  private final VerifyQueue queue;
  private final BatchWriter writer;
  private final Quota quota;
  private final AtomicIntegerArray bytesInProgress;
  private final AtomicLongArray ignoredUntil;

  BatchReceiver(
      PeerPorts peers, Admission admission, VerifyQueue queue, BatchWriter writer, Quota quota) {
    this.peers = peers;
    this.admission = admission;
    this.queue = queue;
    this.writer = writer;
    this.quota = quota;
    bytesInProgress = new AtomicIntegerArray(peers.count() + 1);
    ignoredUntil = new AtomicLongArray(peers.count() + 1);
    for (int origin = 1; origin <= peers.count(); origin++) {
      ignoredUntil.set(origin, System.nanoTime());
    }
  }

  CompletableFuture<Response> receive(Request request, boolean verify) {
    int origin = peers.sender(request);
    if (ignoredUntil.get(origin) - System.nanoTime() > 0
        || bytesInProgress.get(origin) > MAX_BYTES_PER_ORIGIN) {
      return Response.busy(RETRY).now();
    }
    Batch batch = Batch.decode(request.body());
    if (batch.header().origin() != origin) {
      return Response.text(403, "a replica spreads only its own batches").now();
    }
    int bytes = request.body().length;
    if (!writer.has(batch) && !quota.spend(origin, bytes)) {
      return Response.busy(RETRY, "too few of this replica's batches reach the log").now();
    }
    CompletableFuture<Answer> answer = answer(batch, verify);
    bytesInProgress.addAndGet(origin, bytes);
    return answer
        .whenComplete((_, _) -> bytesInProgress.addAndGet(origin, -bytes))
        .thenApply(
            given ->
                given
                    .refusal()
                    .map(refusal -> refuse(origin, refusal))
                    .orElseGet(() -> Response.ok(given.signature())));
  }

  private Response refuse(int origin, Refusal refusal) {
    if (!refusal.invalid()) {
      return Response.busy(RETRY, refusal.cause());
    }
    LOG.warn("replica {} sent an invalid entry: {}", origin, refusal.cause());
    ignoredUntil.set(origin, System.nanoTime() + PENALTY.toNanos());
    return Response.text(422, refusal.cause());
  }

  @Override
  public Optional<Refusal> screen(Batch batch) {
    return candidates(batch).stream()
        .flatMap(candidate -> refusal(admission.screen(candidate)).stream())
        .findFirst();
  }

  @Override
  public CompletableFuture<Optional<Refusal>> verify(Batch batch) {
    return queue.submitPeers(candidates(batch)).thenApply(BatchReceiver::refusal);
  }

  @Override
  public CompletableFuture<byte[]> storeAndSign(Batch batch, boolean verified) {
    return writer.storeAndSign(batch, verified);
  }

  private static List<Candidate> candidates(Batch batch) {
    return IntStream.range(0, batch.entries().size())
        .mapToObj(i -> new Candidate(batch.entries().get(i), batch.header().items().get(i)))
        .toList();
  }

  private static Optional<Refusal> refusal(Verdict verdict) {
    return verdict.admitted()
        ? Optional.empty()
        : Optional.of(new Refusal(verdict.kind() == Verdict.Kind.INVALID, verdict.cause()));
  }
}
