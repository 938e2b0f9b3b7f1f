package org.quorate.replica.worker;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.quorate.boardclient.posting.Duty;
import org.quorate.net.Response;

/**
 * Answers sealers' pings for the whole of a ballot's way through this replica. The answer waits for
 * the sequencer, so a worker whose sequencer is silent is silent too. Thread-safe.
 */
final class Pings {
  /** One answer of the sequencer's serves all pings for this long. */
  private static final Duration FRESH = Duration.ofMillis(20);

  /** Pings do not pile up behind a sequencer that has been silent for this long. */
  private static final Duration SILENT = Duration.ofMillis(200);

  private static final Response NO_SEQUENCER = Response.busy(SILENT, "its sequencer is silent");
  private static final Response NO_ACKS = Response.busy(SILENT, "its batches get too few acks");

  private final Supplier<Duty> duty;
  private final Supplier<CompletableFuture<?>> askSequencer;
  private final BooleanSupplier lacksAcks;
  private final LongSupplier nanos;

  private CompletableFuture<Response> latest = NO_SEQUENCER.now();
  private long askedAt;

  Pings(
      Supplier<Duty> duty,
      Supplier<CompletableFuture<?>> askSequencer,
      BooleanSupplier lacksAcks,
      LongSupplier nanos) {
    this.duty = duty;
    this.askSequencer = askSequencer;
    this.lacksAcks = lacksAcks;
    this.nanos = nanos;
    askedAt = nanos.getAsLong() - FRESH.toNanos();
  }

  synchronized CompletableFuture<Response> answer() {
    if (lacksAcks.getAsBoolean()) {
      return NO_ACKS.now();
    }
    long now = nanos.getAsLong();
    if (latest.isDone() && now - askedAt >= FRESH.toNanos()) {
      askedAt = now;
      latest =
          askSequencer
              .get()
              .handle(
                  (_, failure) ->
                      failure == null ? Response.ok(duty.get().encode()) : NO_SEQUENCER);
    }
    return now - askedAt < SILENT.toNanos() ? latest.copy() : NO_SEQUENCER.now();
  }
}
