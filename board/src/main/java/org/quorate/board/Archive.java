package org.quorate.board;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.quorate.board.LogIndex.Source;
import org.quorate.consensus.Digest;
import org.quorate.tlog.EntryBundle;
import org.quorate.wire.Overloaded;
import org.quorate.wire.Request;
import org.quorate.wire.Response;

/**
 * Reads the log's entries back, from this worker's disk or from whoever holds them. Voters, readers
 * of the record and peers have separate threads, so that none of them can hold up the others.
 */
final class Archive implements AutoCloseable {
  /** Entries lately proven to voters: a hot credential, or the close entry, is asked for often. */
  private static final int RECENT = 1024;

  /** An answer to a peer stops growing at this size. */
  private static final int MAX_FETCH_BYTES = 8 << 20;

  private record Recent(long position, CompletableFuture<byte[]> entry) {}

  private final byte[] manifest;
  private final LogIndex log;
  private final BatchStore store;
  private final Fetcher fetcher;
  private final AtomicReferenceArray<Recent> recent = new AtomicReferenceArray<>(RECENT);
  private final ExecutorService forVoters = pool("read-entry", 8, 2048);
  private final ExecutorService forReaders = pool("read-bundle", 8, 256);
  private final ExecutorService forPeers = pool("read-batch", 2, 1024);

  Archive(byte[] manifest, LogIndex log, BatchStore store, Fetcher fetcher) {
    this.manifest = manifest;
    this.log = log;
    this.store = store;
    this.fetcher = fetcher;
  }

  private static ExecutorService pool(String name, int threads, int queue) {
    return new ThreadPoolExecutor(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(queue),
        Thread.ofPlatform().daemon().name(name + "-", 0).factory(),
        (_, _) -> {
          throw new Overloaded(name);
        });
  }

  private static <T> CompletableFuture<T> on(ExecutorService pool, Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, pool);
    } catch (Overloaded e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  CompletableFuture<byte[]> entry(long position) {
    int slot = (int) (position % RECENT);
    Recent known = recent.get(slot);
    if (known == null || known.position() != position || known.entry().isCompletedExceptionally()) {
      known = new Recent(position, on(forVoters, () -> read(position, position + 1).getFirst()));
      recent.set(slot, known);
    }
    return known.entry();
  }

  CompletableFuture<byte[]> bundle(long from, long to) {
    return on(forReaders, () -> EntryBundle.encode(read(from, to)));
  }

  /** Answers {@link PeerProtocol#FETCH} from this worker's disk alone. */
  CompletableFuture<Response> batches(Request request) {
    List<byte[]> digests =
        PeerProtocol.split(ByteBuffer.wrap(request.body()), PeerProtocol.MAX_FETCH);
    return on(
        forPeers,
        () -> {
          List<byte[]> held = new ArrayList<>();
          int bytes = 0;
          for (int i = 0; i < digests.size() && bytes < MAX_FETCH_BYTES; i++) {
            Batch batch = store.get(Digest.of(digests.get(i)));
            if (batch != null) {
              held.add(batch.encode());
              bytes += batch.encode().length;
            }
          }
          return Response.ok(PeerProtocol.join(held));
        });
  }

  private List<byte[]> read(long from, long to) {
    List<byte[]> entries = new ArrayList<>();
    if (from == 0) {
      entries.add(manifest);
    }
    List<Source> sources = new ArrayList<>();
    for (long position = from + entries.size(); position < to; position++) {
      sources.add(log.sourceOf(position));
    }
    Map<Digest, Batch> batches = gather(new LinkedHashSet<>(sources));
    for (Source source : sources) {
      Batch batch = batches.get(source.digest());
      if (batch == null) {
        throw new Overloaded("no holder of these entries answered; the search");
      }
      entries.add(batch.entries().get(log.placeInBatch(from + entries.size())));
    }
    return entries;
  }

  private Map<Digest, Batch> gather(Set<Source> sources) {
    Map<Digest, Batch> batches = new HashMap<>();
    List<Source> elsewhere = new ArrayList<>();
    for (Source source : sources) {
      Batch batch = store.get(source.digest());
      if (batch == null) {
        elsewhere.add(source);
      } else {
        batches.put(source.digest(), batch);
      }
    }
    batches.putAll(fetcher.fetch(elsewhere));
    return batches;
  }

  @Override
  public void close() {
    List.of(forVoters, forReaders, forPeers).forEach(ExecutorService::shutdown);
  }
}
