package org.quorate.base;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Tells when work on a disk has not returned, as on a stalled network disk. Thread-safe. */
public final class DiskWatch {
  /** What a process's health says meanwhile. */
  public static final String CAUSE = "its disk has not answered for 5 s";

  private static final Duration LIMIT = Duration.ofSeconds(5);

  /** One piece of work, with no wait for a peer in it. */
  public final class Work implements AutoCloseable {
    private final long began = System.nanoTime();

    private Work() {}

    @Override
    public void close() {
      open.remove(this);
    }
  }

  private final Set<Work> open = ConcurrentHashMap.newKeySet();

  public Work begin() {
    Work work = new Work();
    open.add(work);
    return work;
  }

  public boolean hangs() {
    long now = System.nanoTime();
    return open.stream().anyMatch(work -> now - work.began > LIMIT.toNanos());
  }
}
