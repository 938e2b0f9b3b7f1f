package org.quorate.replica.worker;

import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.quorate.base.Overloaded;

/** Threads for one kind of reader, with a bounded queue, so that no kind holds up another. */
final class ReadPool implements AutoCloseable {
  private final String name;
  private final ExecutorService pool;

  ReadPool(String name, int threads, int queue) {
    this.name = name;
    pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(queue),
            Thread.ofPlatform().daemon().name(name + "-", 0).factory());
  }

  /** Fails with {@link Overloaded} if the queue is full. */
  <T> CompletableFuture<T> run(Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, pool);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new Overloaded(name));
    }
  }

  @Override
  public void close() {
    pool.shutdown();
  }
}
