package org.quorate.replica.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.quorate.base.Batcher;
import org.quorate.base.DiskWatch;
import org.quorate.consensus.Digest;

/** Syncs admitted batches, many to a sync, and has them copied. Only then do their acks leave. */
final class BatchWriter implements AutoCloseable {
  private static final int MAX_PER_SYNC = 128;

  /** Above what the bounds on own and on peers' batches let through at once. */
  private static final int CAPACITY = 1 << 14;

  /** Under load, the least time between two syncs. A beat's batches then need one or two. */
  private static final Duration BETWEEN_SYNCS = Duration.ofMillis(4);

  private enum Signing {
    VERIFIED,
    STORED,
    NONE
  }

  private record Job(Batch batch, Signing signing) {}

  private final Replica replica;
  private final BatchStore store;
  private final DiskWatch disk;
  private final SiblingCopy copy;
  private final Batcher<Job, byte[]> writer;
  private final Batcher<Job, byte[]> signer;
  private final Map<Digest, CompletableFuture<?>> beingStored = new ConcurrentHashMap<>();

  /** Writers take turns, and only the one at the disk is timed: a wait behind others is no hang. */
  private final ReentrantLock turn = new ReentrantLock(true);

  private volatile boolean closed;

  /** {@code worker} counts from 0. */
  BatchWriter(Replica replica, int worker, BatchStore store, DiskWatch disk) {
    this.replica = replica;
    this.store = store;
    this.disk = disk;
    this.copy = new SiblingCopy(replica.peers(), worker, System::nanoTime);
    this.writer = new Batcher<>("storage", 1, MAX_PER_SYNC, CAPACITY, BETWEEN_SYNCS, this::keepAll);
    this.signer =
        new Batcher<>("sign-stored", 1, MAX_PER_SYNC, CAPACITY, Duration.ZERO, this::keepAll);
  }

  /** Completes with this replica's ack. If the disk fails, the node stops and no ack is made. */
  CompletableFuture<byte[]> storeAndSign(Batch batch, boolean verified) {
    return submit(new Job(batch, verified ? Signing.VERIFIED : Signing.STORED))
        .thenCombine(copy.make(batch), (ack, _) -> ack);
  }

  /**
   * A request for a batch that is stored or being stored waits for no other batch's sync. So a disk
   * that is slower than a peer's time-out still gives the ack, to the next request.
   */
  private CompletableFuture<byte[]> submit(Job job) {
    Digest digest = job.batch().digest();
    CompletableFuture<?> earlier = beingStored.get(digest);
    if (earlier != null) {
      return earlier.thenCompose(_ -> submit(job));
    }
    if (store.has(digest)) {
      return signer.submit(job);
    }
    CompletableFuture<Void> gone = new CompletableFuture<>();
    beingStored.put(digest, gone);
    return writer
        .submit(job)
        .whenComplete(
            (_, _) -> {
              beingStored.remove(digest, gone);
              gone.complete(null);
            });
  }

  /** Completes once the batch is synced here. */
  CompletableFuture<?> store(Batch batch) {
    return submit(new Job(batch, Signing.NONE));
  }

  private List<byte[]> keepAll(List<Job> jobs) {
    put(jobs.stream().map(Job::batch).toList());
    Iterator<byte[]> verified = sign(jobs, Signing.VERIFIED);
    Iterator<byte[]> stored = sign(jobs, Signing.STORED);
    return jobs.stream()
        .map(
            job ->
                switch (job.signing()) {
                  case VERIFIED -> verified.next();
                  case STORED -> stored.next();
                  case NONE -> new byte[0];
                })
        .toList();
  }

  private Iterator<byte[]> sign(List<Job> jobs, Signing signing) {
    boolean verified = signing == Signing.VERIFIED;
    List<Digest> digests =
        jobs.stream()
            .filter(job -> job.signing() == signing)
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
    if (batches.stream().allMatch(batch -> store.has(batch.digest()))) {
      return;
    }
    turn.lock();
    try (var _ = disk.begin()) {
      store.put(batches);
    } catch (IOException e) {
      if (!closed) {
        closed = true;
        replica.onFatal().accept(e);
      }
      throw new UncheckedIOException(e);
    } finally {
      turn.unlock();
    }
  }

  @Override
  public void close() {
    closed = true;
    writer.close();
    signer.close();
  }
}
