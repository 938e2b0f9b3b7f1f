package org.quorate.board;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.quorate.wire.Batcher;

/** Syncs admitted batches, many to a sync, and only then signs for them. */
final class Vault implements AutoCloseable {
  private static final int MAX_PER_SYNC = 128;

  /** Above what the bounds on own and on peers' batches let through at once. */
  private static final int CAPACITY = 1 << 14;

  private final Replica replica;
  private final BatchStore store;
  private final Batcher<Batch, byte[]> writer;
  private volatile boolean closed;

  Vault(Replica replica, BatchStore store) {
    this.replica = replica;
    this.store = store;
    this.writer = new Batcher<>("storage", 1, MAX_PER_SYNC, CAPACITY, Duration.ZERO, this::keepAll);
  }

  /** Completes with this replica's ack. If the disk fails, the node stops and no ack is made. */
  CompletableFuture<byte[]> keep(Batch batch) {
    return writer.submit(batch);
  }

  /** Whether it is stored, and so was admitted here or certified. */
  boolean has(Batch batch) {
    return store.has(batch.digest());
  }

  private List<byte[]> keepAll(List<Batch> batches) {
    put(batches);
    return Arrays.asList(
        replica
            .committee()
            .signAcks(replica.keys().signing(), batches.stream().map(Batch::digest).toList()));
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
