package org.quorate.replica.worker;

import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.quorate.base.Overloaded;
import org.quorate.net.Metrics;
import org.quorate.tlog.SignedHead;

/** Requests that wait for a certified head to cover the entry that decides them. */
final class Waiters {
  /** After this the client is told to ask again, here or elsewhere. */
  static final Duration MAX_WAIT = Duration.ofSeconds(10);

  static final int MAX_WAITING = 1 << 15;

  private record Waiter(LongSupplier position, CompletableFuture<Long> covered, long since) {}

  private final LogIndex log;
  private final Queue<Waiter> waiting = new ConcurrentLinkedQueue<>();
  private final Timer waited;
  private final Timer headWaited;

  /**
   * For each size that the log reached while someone waited, when it did. Only for {@link #wake}.
   */
  private final TreeMap<Long, Long> uncoveredSince = new TreeMap<>();

  private final AtomicInteger count = new AtomicInteger();
  private final Semaphore firstCame = new Semaphore(0);

  Waiters(LogIndex log, Metrics metrics) {
    waited =
        metrics.timer("quorate.receipt.wait", "From a verified entry to the head that decides it");
    headWaited = metrics.timer("quorate.head.wait", "From a commit to its saved, certified head");
    this.log = log;
  }

  /** Completes with the position once it is decided and covered, or fails with Overloaded. */
  CompletableFuture<Long> await(LongSupplier position) {
    Waiter waiter = new Waiter(position, new CompletableFuture<>(), System.nanoTime());
    if (!settle(waiter)) {
      if (count.get() >= MAX_WAITING) {
        return CompletableFuture.failedFuture(new Overloaded("the queue for receipts"));
      }
      if (count.getAndIncrement() == 0) {
        firstCame.release();
      }
      waiting.add(waiter);
      settle(waiter); // a head may have come between the first look and now
    }
    return waiter.covered();
  }

  /**
   * Completes when {@link #await} would, or with {@link LogIndex#UNDECIDED} after the given time.
   */
  CompletableFuture<Long> awaitAtMost(Duration time, LongSupplier position) {
    return await(position)
        .completeOnTimeout(LogIndex.UNDECIDED, time.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Ends the waits that are over time. Call it often, from a thread that no disk can hold up. */
  void expire() {
    long now = System.nanoTime();
    waiting.stream()
        .takeWhile(waiter -> now - waiter.since() > MAX_WAIT.toNanos())
        .forEach(
            waiter ->
                waiter
                    .covered()
                    .completeExceptionally(
                        new Overloaded("the board has no quorum, or its queue")));
  }

  /** Call after each new head, and at least once a second, from one thread. */
  void wake() {
    timeHeads();
    for (var each = waiting.iterator(); each.hasNext(); ) {
      Waiter waiter = each.next();
      if (waiter.covered().isDone() || settle(waiter)) {
        waited.record(Duration.ofNanos(System.nanoTime() - waiter.since()));
        each.remove();
        count.decrementAndGet();
      }
    }
    if (count.get() == 0) {
      // The worker may now rest, which is no wait for a head.
      uncoveredSince.clear();
    }
  }

  /** Returns as soon as any request waits, or after this time. For one thread. */
  void awaitAny(Duration atMost) throws InterruptedException {
    firstCame.drainPermits();
    if (count.get() == 0) {
      var _ = firstCame.tryAcquire(atMost.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  int count() {
    return count.get();
  }

  private boolean settle(Waiter waiter) {
    SignedHead head = log.head();
    long position = waiter.position().getAsLong();
    if (head != null && position != LogIndex.UNDECIDED && position < head.size()) {
      waiter.covered().complete(position);
    }
    return waiter.covered().isDone();
  }

  private void timeHeads() {
    long now = System.nanoTime();
    SignedHead head = log.head();
    long covered = head == null ? 0 : head.size();
    if (count.get() > 0 && log.tree().size() > covered && uncoveredSince.size() < MAX_WAITING) {
      uncoveredSince.putIfAbsent(log.tree().size(), now);
    }
    Map<Long, Long> done = uncoveredSince.headMap(covered, true);
    done.values().forEach(since -> headWaited.record(now - since, TimeUnit.NANOSECONDS));
    done.clear();
  }
}
