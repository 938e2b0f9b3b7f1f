package org.quorate.election;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Spreads a range of indices over all cores. */
public final class Parallel {
  private Parallel() {}

  /** Work on the indices from {@code from} up to, but not including, {@code to}. */
  public interface Chunk {
    void run(int from, int to) throws IOException;
  }

  /**
   * Covers 0 to {@code total} in chunks, and returns only when every started chunk has ended. After
   * a failure no new chunk starts, and that failure is thrown unchanged.
   */
  public static void forEachChunk(int total, int chunk, Chunk work) throws IOException {
    AtomicLong next = new AtomicLong();
    AtomicReference<Exception> failure = new AtomicReference<>();
    int workers = Math.min(Runtime.getRuntime().availableProcessors(), Math.ceilDiv(total, chunk));
    IntStream.range(0, workers)
        .parallel()
        .forEach(
            _ -> {
              long from;
              while (failure.get() == null && (from = next.getAndAdd(chunk)) < total) {
                try {
                  work.run((int) from, (int) Math.min(total, from + chunk));
                } catch (IOException | RuntimeException e) {
                  failure.compareAndSet(null, e);
                }
              }
            });
    if (failure.get() instanceof IOException e) {
      throw e;
    }
    if (failure.get() instanceof RuntimeException e) {
      throw e;
    }
  }
}
