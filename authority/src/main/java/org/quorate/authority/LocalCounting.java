package org.quorate.authority;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.quorate.protocol.BallotVerifier;
import org.quorate.reader.CertifiedLog;
import org.quorate.reader.Entries;
import org.quorate.tlog.Tile;

/** Fetches and counts ranges of the log on this machine's cores. */
final class LocalCounting implements AutoCloseable {
  /** Entries in a range: four tiles, which is worth a request to a shard. */
  static final int RANGE = 4 * Tile.WIDTH;

  /** Over a long link a range takes several times longer to fetch than to verify. */
  private static final int LEAST_WIDTH = 16;

  private final Authority self;
  private final BallotVerifier verifier;
  private final int width;
  private final Semaphore cores;
  private final ExecutorService pool;

  LocalCounting(Authority self, int threads) {
    this.self = self;
    this.verifier = new BallotVerifier(self.manifest(), self.election());
    this.width = Math.max(LEAST_WIDTH, 2 * threads);
    this.cores = new Semaphore(threads);
    this.pool =
        Executors.newFixedThreadPool(
            width, Thread.ofPlatform().daemon().name("count-", 0).factory());
  }

  /** Ranges in progress that keep every core busy: at least one fetched for each verified. */
  int width() {
    return width;
  }

  /** Fails with IOException if the entries cannot be had now, and with Halt if they are invalid. */
  CompletableFuture<Count.Segment> count(CertifiedLog log, long from, long to) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return fetchAndVerify(log, from, to);
          } catch (IOException | InterruptedException e) {
            throw new CompletionException(e);
          }
        },
        pool);
  }

  private Count.Segment fetchAndVerify(CertifiedLog log, long from, long to)
      throws IOException, InterruptedException {
    List<byte[]> entries = new ArrayList<>();
    log.read(from, to, RANGE / Tile.WIDTH, Entries::entries, entries::addAll);
    cores.acquire();
    try {
      return Count.verify(self, verifier, log, from, entries);
    } finally {
      cores.release();
    }
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }
}
