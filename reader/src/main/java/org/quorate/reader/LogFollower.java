package org.quorate.reader;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.quorate.tlog.ForkEvidence;
import org.quorate.tlog.Tile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a growing log: every entry once, in order, and only under a certified head. It polls,
 * fetches ahead and retries by itself through any outage. One thread calls {@link #next}.
 */
public final class LogFollower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogFollower.class);

  /** The pause between asking for heads, and between retries. It bounds the follower's lag. */
  private static final Duration POLL = Duration.ofMillis(100);

  /**
   * How long entries may wait for their bundle to fill while the log grows. A partial bundle is
   * fetched whole each time, so fetching at every poll would multiply the traffic.
   */
  private static final Duration PARTIAL_WAIT = Duration.ofSeconds(1);

  /** Bundles fetched ahead: 18 MB of ballots, which is 30,000 a second over a 250 ms round trip. */
  private static final int PREFETCH_BUNDLES = 32;

  private final HeadTracker tracker;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final BlockingQueue<Future<Entries>> ahead = new ArrayBlockingQueue<>(PREFETCH_BUNDLES);
  private @Nullable Future<Entries> awaited;

  /** Starts following at position {@code from}, which the log need not have reached. */
  public LogFollower(HeadTracker tracker, long from) {
    if (from < 0) {
      throw new IllegalArgumentException("there is no position " + from);
    }
    this.tracker = tracker;
    threads.execute(() -> follow(from));
  }

  /**
   * The next entries, or nothing if none arrive within {@code wait}.
   *
   * @throws ForkException on every call once the tracker has seen a fork
   */
  public Optional<Entries> next(Duration wait) throws InterruptedException, ForkException {
    long deadline = System.nanoTime() + wait.toNanos();
    requireNoFork();
    if (awaited == null) {
      awaited = ahead.poll(wait.toNanos(), TimeUnit.NANOSECONDS);
    }
    if (awaited == null) {
      return Optional.empty();
    }
    try {
      Entries entries = awaited.get(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      requireNoFork();
      awaited = null;
      return Optional.of(entries);
    } catch (TimeoutException e) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw new IllegalStateException("the log follower has stopped", e);
    }
  }

  private void requireNoFork() throws ForkException {
    Optional<ForkEvidence> fork = tracker.fork();
    if (fork.isPresent()) {
      throw new ForkException(fork.get());
    }
  }

  private void follow(long from) {
    long next = from;
    long lastSize = 0;
    long currentAtNanos = System.nanoTime();
    try {
      while (true) {
        long size = certifiedSize();
        boolean takePartial =
            size == lastSize || System.nanoTime() - currentAtNanos > PARTIAL_WAIT.toNanos();
        long target = takePartial ? size : size - size % Tile.WIDTH;
        if (next < target || next >= size) {
          currentAtNanos = System.nanoTime();
        }
        while (next < target) {
          long start = next;
          long end = Math.min(target, CertifiedLog.endOfBundle(start));
          ahead.put(threads.submit(() -> fetch(start, end)));
          next = end;
        }
        lastSize = size;
        Thread.sleep(POLL);
      }
    } catch (InterruptedException | RejectedExecutionException e) {
      LOG.debug("closed at position {}", next);
    }
  }

  private long certifiedSize() {
    try {
      return tracker.refresh().size();
    } catch (IOException e) {
      LOG.debug("no certified head: {}", e.toString());
      return tracker.latest().map(CertifiedLog::size).orElse(0L);
    }
  }

  private Entries fetch(long from, long to) throws InterruptedException {
    while (true) {
      try {
        return tracker.latest().orElseThrow().entries(from, to);
      } catch (IOException e) {
        LOG.debug("no entries from {}: {}", from, e.toString());
        Thread.sleep(POLL);
      }
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
