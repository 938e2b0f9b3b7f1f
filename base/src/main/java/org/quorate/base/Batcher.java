package org.quorate.base;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.DoubleSupplier;
import java.util.function.Function;

/**
 * A bounded queue whose own threads do the work in batches.
 *
 * <p>Batches start at least {@code gather} apart, unless one is full. So a lone item runs at once,
 * and under load an item waits at most that long for company. Futures complete on these threads.
 */
public final class Batcher<I, O> implements AutoCloseable {
  private record Job<I, O>(I input, CompletableFuture<O> result, long queuedAt) {}

  private final String name;
  private final int maxBatch;
  private final int capacity;
  private final long gatherNanos;
  private final Function<List<I>, List<O>> work;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition ready = lock.newCondition();
  private final ArrayDeque<Job<I, O>> queue = new ArrayDeque<>();
  private long nextStart = System.nanoTime();
  private boolean closed;
  private volatile DoubleSupplier gatherPart = () -> 1;

  /**
   * Starts the threads.
   *
   * @param work gives one output per input, in order; what it throws fails that whole batch
   */
  public Batcher(
      String name,
      int threads,
      int maxBatch,
      int capacity,
      Duration gather,
      Function<List<I>, List<O>> work) {
    this.name = name;
    this.maxBatch = maxBatch;
    this.capacity = capacity;
    this.gatherNanos = gather.toNanos();
    this.work = work;
    for (int i = 0; i < threads; i++) {
      Thread.ofPlatform().daemon().name(name + "-" + i).start(this::run);
    }
  }

  /** Makes it gather for as little as a quarter of the time while the machine has idle cores. */
  public Batcher<I, O> elastic() {
    gatherPart = Headroom::part;
    return this;
  }

  /** Never blocks. The future fails with {@link Overloaded} if the queue is full or closed. */
  public CompletableFuture<O> submit(I input) {
    Job<I, O> job = new Job<>(input, new CompletableFuture<>(), System.nanoTime());
    lock.lock();
    try {
      if (closed || queue.size() >= capacity) {
        return CompletableFuture.failedFuture(new Overloaded(name));
      }
      queue.add(job);
      if (queue.size() == 1 || queue.size() == maxBatch) {
        ready.signal();
      }
      return job.result();
    } finally {
      lock.unlock();
    }
  }

  /** How long the oldest item that no thread has taken has waited. */
  public Duration lag() {
    lock.lock();
    try {
      return Duration.ofNanos(queue.isEmpty() ? 0 : System.nanoTime() - queue.element().queuedAt());
    } finally {
      lock.unlock();
    }
  }

  /** Refuses new items. Those already accepted are still done. */
  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      ready.signalAll();
    } finally {
      lock.unlock();
    }
  }

  private void run() {
    try {
      for (List<Job<I, O>> jobs = take(); !jobs.isEmpty(); jobs = take()) {
        process(jobs);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void process(List<Job<I, O>> jobs) {
    try {
      List<O> outputs = work.apply(jobs.stream().map(Job::input).toList());
      for (int i = 0; i < jobs.size(); i++) {
        jobs.get(i).result().complete(outputs.get(i));
      }
    } catch (RuntimeException e) {
      jobs.forEach(job -> job.result().completeExceptionally(e));
    }
  }

  /** The next batch, which is empty only when closed. */
  private List<Job<I, O>> take() throws InterruptedException {
    lock.lock();
    try {
      while (!closed && queue.size() < maxBatch) {
        long early = nextStart - System.nanoTime();
        if (queue.isEmpty()) {
          ready.await();
        } else if (early > 0) {
          ready.awaitNanos(early);
        } else {
          break;
        }
      }
      nextStart = System.nanoTime() + (long) (gatherNanos * gatherPart.getAsDouble());
      List<Job<I, O>> jobs = new ArrayList<>();
      while (jobs.size() < maxBatch && !queue.isEmpty()) {
        jobs.add(queue.remove());
      }
      if (!queue.isEmpty()) {
        ready.signal();
      }
      return jobs;
    } finally {
      lock.unlock();
    }
  }
}
