package org.quorate.replica.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.base.Batcher;
import org.quorate.consensus.Digest;

/** Syncs admitted batches, many to a sync, and only then signs for them. */
final class BatchWriter implements AutoCloseable {
  private static final int MAX_PER_SYNC = 128;

  /** Above what the bounds on own and on peers' batches let through at once. */
  private static final int CAPACITY = 1 << 14;

  /** Under load, the least time between two syncs. A beat's batches then need two or three. */
  private static final Duration BETWEEN_SYNCS = Duration.ofNanos(1_500_000);

  private record Job(Batch batch, boolean verified) {}

  private final Replica replica;
  private final BatchStore store;
  private final Batcher<Job, byte[]> writer;
  private volatile boolean closed;

  BatchWriter(Replica replica, BatchStore store) {
    this.replica = replica;
    this.store = store;
    this.writer = new Batcher<>("storage", 1, MAX_PER_SYNC, CAPACITY, BETWEEN_SYNCS, this::keepAll);
  }

  /** Completes with this replica's ack. If the disk fails, the node stops and no ack is made. */
  CompletableFuture<byte[]> storeAndSign(Batch batch, boolean verified) {
    return writer.submit(new Job(batch, verified));
  }

  boolean has(Batch batch) {
    return store.has(batch.digest());
  }

  private List<byte[]> keepAll(List<Job> jobs) {
    put(jobs.stream().map(Job::batch).toList());
    Iterator<byte[]> verified = sign(jobs, true);
    Iterator<byte[]> stored = sign(jobs, false);
    return jobs.stream().map(job -> (job.verified() ? verified : stored).next()).toList();
  }

  private Iterator<byte[]> sign(List<Job> jobs, boolean verified) {
    List<Digest> digests =
        jobs.stream()
            .filter(job -> job.verified() == verified)
            .map(job -> job.batch().digest())
            .toList();
    return digests.isEmpty()
        ? Collections.emptyIterator()
        : Arrays.asList(replica.committee().signAcks(replica.keys().signing(), digests, verified))
            .iterator();
  }

  /** Stores without signing, on the caller's thread. */
  void put(List<Batch> batches) {
    if (closed) {
      throw new IllegalStateException("the store is closed");
    }
    try {
      store.put(batches);
    } catch (IOException e) {
      if (!closed) {
        closed = true;
        replica.onFatal().accept(e);
      }
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    closed = true;
    writer.close();
  }
}
