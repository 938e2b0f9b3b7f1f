package org.quorate.replica.worker;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.quorate.base.Overloaded;

/** Reads for other workers. Replicas take turns, so that a liar cannot keep the others waiting. */
final class PeerReads implements AutoCloseable {
  /** For each replica. */
  static final int MOST_WAITING = 256;

  private final ReadPool pool;

  /** Those that have reads waiting, the next to be served first. */
  private final SequencedMap<Integer, Queue<Runnable>> waiting = new LinkedHashMap<>();

  PeerReads(int threads, int replicas) {
    pool = new ReadPool("read-batch", threads, replicas * MOST_WAITING);
  }

  /** Fails with {@link Overloaded} if that replica's queue is full. */
  synchronized <T> CompletableFuture<T> run(int replica, Supplier<T> read) {
    Queue<Runnable> own = waiting.getOrDefault(replica, new ArrayDeque<>());
    if (own.size() == MOST_WAITING || pool.run(this::runNext).isCompletedExceptionally()) {
      return CompletableFuture.failedFuture(new Overloaded("read-batch"));
    }
    waiting.putIfAbsent(replica, own);
    return CompletableFuture.supplyAsync(read, own::add);
  }

  private boolean runNext() {
    next().run();
    return true;
  }

  private synchronized Runnable next() {
    Map.Entry<Integer, Queue<Runnable>> turn = waiting.pollFirstEntry();
    Runnable read = turn.getValue().remove();
    if (!turn.getValue().isEmpty()) {
      waiting.put(turn.getKey(), turn.getValue());
    }
    return read;
  }

  @Override
  public void close() {
    pool.close();
  }
}
