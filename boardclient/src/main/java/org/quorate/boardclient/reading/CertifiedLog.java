package org.quorate.boardclient.reading;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.quorate.base.Futures;
import org.quorate.tlog.Frontier;
import org.quorate.tlog.Hash;
import org.quorate.tlog.Receipt;
import org.quorate.tlog.SignedHead;
import org.quorate.tlog.Tile;

/**
 * The log up to one certified head. All that it returns has been checked against that head.
 * Thread-safe; calls block, and fail with IOException once no source gives the right bytes.
 */
public final class CertifiedLog {
  /** Bundles fetched ahead of the working threads: about 9 MB of ballots, to hide round trips. */
  private static final int PREFETCH_BUNDLES = 16;

  private final PublicRecord record;
  private final SignedHead head;
  private final TiledTree tree;
  private final BundleRoom room;

  CertifiedLog(PublicRecord record, SignedHead head, TiledTree tree, BundleRoom room) {
    this.record = record;
    this.head = head;
    this.tree = tree;
    this.room = room;
  }

  public SignedHead head() {
    return head;
  }

  public long size() {
    return head.size();
  }

  TiledTree tree() {
    return tree;
  }

  /** The root that the log had at any size up to its own. */
  public Hash root(long size) throws IOException {
    try {
      return tree.root(size);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Whether a verified receipt, whose head may be later, fits this log as far as that shows. */
  public boolean agreesWith(Receipt receipt) throws IOException {
    try {
      return tree.agreesWith(receipt.index(), receipt.head().size(), receipt.path());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** The hashes of one tile, at its width under this head. */
  public List<Hash> hashTile(int level, long index) throws IOException {
    return tree.hashes(level, index);
  }

  /** A new tree that stands at this head, to which entries can be appended. */
  public Frontier frontier() throws IOException {
    List<List<Hash>> partial = new ArrayList<>();
    for (long width = size(); width > 0; width /= Tile.WIDTH) {
      partial.add(
          width % Tile.WIDTH == 0 ? List.of() : hashTile(partial.size(), width / Tile.WIDTH));
    }
    return Frontier.ofPartialTiles(partial);
  }

  public byte[] entry(long position) throws IOException {
    return entries(position, position + 1).entries().getFirst();
  }

  /** The entries from {@code from}, up to {@code to} or the end of that bundle if it is sooner. */
  public Entries entries(long from, long to) throws IOException {
    if (from < 0 || from >= to || to > size()) {
      throw new IllegalArgumentException(
          "entries " + from + " to " + to + " are not within a log of " + size());
    }
    return tree.entries(from, Math.min(to, endOfBundle(from)));
  }

  /** As {@link #entries} for a whole bundle, but from {@code copy} alone: tests a stored copy. */
  public Entries bundleIn(RecordSource copy, long index) throws IOException {
    return tree.bundle(index, copy);
  }

  /**
   * Runs {@code work} on the entries from {@code from} up to {@code to}, a bundle at a time on
   * {@code threads} threads, and hands the results to {@code inOrder} on this thread in log order.
   * It holds no more bundles than its {@link BundleRoom}. The failure that comes first in the log
   * is thrown, with an UncheckedIOException unwrapped.
   */
  public <T> void read(
      long from, long to, int threads, Function<Entries, T> work, Consumer<T> inOrder)
      throws IOException {
    int most = room.atMost(2 * threads + PREFETCH_BUNDLES);
    Deque<Future<T>> pending = new ArrayDeque<>();
    try (ExecutorService workers =
        Executors.newFixedThreadPool(
            threads, Thread.ofPlatform().name("log-reader-", 0).daemon().factory())) {
      try {
        for (long next = from; next < to || !pending.isEmpty(); ) {
          if (next < to && pending.size() < most) {
            pending.add(fetch(next, to).thenApplyAsync(work, workers));
            next = endOfBundle(next);
          } else {
            inOrder.accept(Futures.awaitIo(pending.remove()));
          }
        }
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } finally {
        pending.forEach(future -> future.cancel(false));
      }
    }
  }

  private CompletableFuture<Entries> fetch(long from, long to) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return entries(from, to);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        record.threads());
  }

  static long endOfBundle(long position) {
    return (position / Tile.WIDTH + 1) * Tile.WIDTH;
  }
}
