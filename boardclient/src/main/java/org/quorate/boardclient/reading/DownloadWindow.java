package org.quorate.boardclient.reading;

import java.time.Duration;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.quorate.base.RecentMedian;

/**
 * How many bundles to fetch at once, so that each takes about a second. A long fast link then has
 * many under way. A slow one has two, which keeps it full and leaves room for small requests.
 * Thread-safe.
 */
public final class DownloadWindow {
  /** One to arrive while the next is asked for. */
  static final int LEAST = 2;

  /** 18 MB of ballots, which is 30,000 a second over a 250 ms round trip. */
  private static final int MOST = 32;

  private static final Duration AIM = Duration.ofSeconds(1);
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(5);
  private static final int PATIENCE_FACTOR = 4;

  private final ReentrantLock lock = new ReentrantLock();
  private final Condition room = lock.newCondition();
  private final RecentMedian latestNanos = new RecentMedian(9);
  private final Queue<Long> waiting = new PriorityQueue<>();
  private int size = LEAST;
  private int running;

  /** A place in the window. */
  public final class Slot implements AutoCloseable {
    private final long began = System.nanoTime();

    private Slot() {}

    /** Says that a long download, which had this place to itself, has ended now. */
    public void measure() {
      DownloadWindow.this.measure(Duration.ofNanos(System.nanoTime() - began), true);
    }

    @Override
    public void close() {
      lock.lock();
      try {
        running--;
        room.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }

  /** Notes how long a download took. That a short one was quick says nothing of the link. */
  public void measure(Duration took, boolean wasLong) {
    boolean quick = took.compareTo(AIM) < 0;
    if (quick && !wasLong) {
      return;
    }
    lock.lock();
    try {
      latestNanos.add(took.toNanos());
      size = Math.clamp(size + (quick ? 1L : -1L), LEAST, MOST);
    } finally {
      lock.unlock();
    }
  }

  /** Waits for a place. The lowest rank goes first, since readers use bundles in order. */
  public Slot enter(long rank) throws InterruptedException {
    lock.lock();
    waiting.add(rank);
    try {
      while (running >= size || waiting.element() < rank) {
        room.await();
      }
      running++;
      return new Slot();
    } finally {
      waiting.remove(rank);
      room.signalAll();
      lock.unlock();
    }
  }

  /** The median of the latest downloads, which a few slow sources cannot move. */
  Optional<Duration> usual() {
    lock.lock();
    try {
      return latestNanos.isEmpty()
          ? Optional.empty()
          : Optional.of(Duration.ofNanos(latestNanos.value()));
    } finally {
      lock.unlock();
    }
  }

  /** How long one download may take, however steadily it comes. */
  public Duration patience() {
    Duration limit = usual().orElse(Duration.ZERO).multipliedBy(PATIENCE_FACTOR);
    return limit.compareTo(LEAST_PATIENCE) > 0 ? limit : LEAST_PATIENCE;
  }
}
