package org.quorate.authority.issuing;

import io.micrometer.core.instrument.DistributionSummary;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.quorate.authority.issuing.CastingSteps.Job;
import org.quorate.base.Batcher;
import org.quorate.base.Futures;
import org.quorate.base.Overloaded;
import org.quorate.net.Response;

/** A queue of a server's work with its own threads, and the rule for letting new sessions in. */
final class WorkQueue implements AutoCloseable {
  static final Response FULL = Response.busy(Duration.ofMillis(500));

  /** Jobs in a batch: enough to fill the vector lanes, and done in a few tens of ms. */
  private static final int MAX_BATCH = 64;

  private final LoadShedder admission;
  private final Batcher<Job, Boolean> batcher;

  /** Batches start at least {@code gather} apart, which does not count as queueing delay. */
  WorkQueue(
      String name,
      int threads,
      int capacity,
      Duration gather,
      LongSupplier uptime,
      DistributionSummary sizes,
      Consumer<List<Job>> work) {
    admission = new LoadShedder(threads, uptime);
    batcher =
        new Batcher<>(
            name,
            threads,
            MAX_BATCH,
            capacity,
            gather,
            jobs -> {
              admission.started(jobs.getFirst().queuedAt() + gather.toNanos());
              sizes.record(jobs.size());
              work.accept(jobs);
              return Collections.nCopies(jobs.size(), true);
            });
  }

  LoadShedder admission() {
    return admission;
  }

  /** Queues a job, and returns its reply. */
  CompletableFuture<Response> submit(Job job, boolean open) {
    admission.queued(open);
    Futures.then(
        batcher.submit(job),
        (_, failure) -> {
          admission.finished(open);
          if (failure instanceof Overloaded) {
            job.reply().complete(FULL);
          } else if (failure != null) {
            job.reply().completeExceptionally(failure);
          }
        });
    return job.reply();
  }

  @Override
  public void close() {
    batcher.close();
  }
}
