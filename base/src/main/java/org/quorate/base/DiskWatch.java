package org.quorate.base;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * Tells how slow a disk's syncs are, and when work on it has not returned, as on a stalled network
 * disk. Thread-safe.
 */
public final class DiskWatch {
  /** What a process's health says meanwhile. */
  public static final String CAUSE = "its disk has not answered for 5 s";

  private static final Duration LIMIT = Duration.ofSeconds(5);

  /** A piece of work may need this many syncs, its own and those that it waits for. */
  private static final int SYNCS_PER_WORK = 5;

  /** The usual waits leave room for a sync that is quicker than this. */
  private static final long SLOW_MS = 25;

  /** The operator is told of a disk that is this slow. */
  private static final long WORTH_TELLING_MS = 100;

  /** An idle disk may have recovered, so old syncs say nothing. */
  private static final Duration REMEMBERED = Duration.ofMinutes(1);

  /** One piece of work, with no wait for a peer in it. */
  public final class Work implements AutoCloseable {
    private final long began = System.nanoTime();

    private Work() {}

    @Override
    public void close() {
      open.remove(this);
    }
  }

  /** Work that ends with a sync. */
  public interface Sync {
    void run() throws IOException;
  }

  private final Set<Work> open = ConcurrentHashMap.newKeySet();

  /** Of three, so that one stall, or a pause of the process, does not make a disk slow. */
  private final RecentMedian syncs = new RecentMedian(3, 0);

  private long syncedAt = System.nanoTime();

  public Work begin() {
    Work work = new Work();
    open.add(work);
    return work;
  }

  /** Notes how long one sync took. */
  public synchronized void synced(long nanos) {
    syncs.add(TimeUnit.NANOSECONDS.toMillis(nanos));
    syncedAt = System.nanoTime();
  }

  private synchronized long usualSyncMs() {
    return syncs.value();
  }

  /** How long a sync takes, or 0 unless the disk is slow. */
  public synchronized long syncMs() {
    boolean recent = System.nanoTime() - syncedAt < REMEMBERED.toNanos();
    return recent && syncs.value() >= SLOW_MS ? syncs.value() : 0;
  }

  /** What a process's health says of a disk that is slow. */
  public Optional<String> slowness() {
    return Optional.of(syncMs())
        .filter(ms -> ms >= WORTH_TELLING_MS)
        .map(
            ms ->
                "its disk takes %d ms to sync, and a ballot needs about eight syncs".formatted(ms));
  }

  /**
   * Runs two tasks that each sync a file, and waits for both. They run at the same time, unless a
   * sync takes under a millisecond, which is not worth a thread.
   */
  public void together(Sync one, Sync other) throws IOException {
    if (usualSyncMs() == 0) {
      one.run();
      other.run();
      return;
    }
    FutureTask<Boolean> first =
        new FutureTask<>(
            () -> {
              one.run();
              return true;
            });
    Thread.ofPlatform().daemon().name("sync").start(first);
    try {
      other.run();
    } finally {
      Futures.awaitIo(first);
    }
  }

  public boolean hangs() {
    long now = System.nanoTime();
    long limit = LIMIT.plusMillis(SYNCS_PER_WORK * syncMs()).toNanos();
    return open.stream().anyMatch(work -> now - work.began > limit);
  }
}
