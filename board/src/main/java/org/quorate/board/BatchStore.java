package org.quorate.board;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.consensus.Digest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A worker's batches on disk, by digest.
 *
 * <p>Each run writes a new segment, so nothing is ever appended after a torn record, and the store
 * is usable at once: earlier segments are indexed meanwhile, by {@link #indexEarlierRuns}.
 */
final class BatchStore implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(BatchStore.class);

  private final List<Path> earlier;
  private final Segment current;
  private final List<Segment> segments = new CopyOnWriteArrayList<>();
  private final Map<Digest, Segment.Place> places = new ConcurrentHashMap<>();
  private final AtomicLong losses = new AtomicLong();

  BatchStore(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      earlier =
          files
              .filter(file -> file.getFileName().toString().matches("batches-\\d{6}"))
              .sorted()
              .toList()
              .reversed();
    }
    int last =
        earlier.isEmpty()
            ? 0
            : Integer.parseInt(earlier.getFirst().getFileName().toString().substring(8));
    current = Segment.create(folder.resolve("batches-%06d".formatted(last + 1)));
    segments.add(current);
  }

  /** Blocks while it reads them all, the newest first. What is damaged is left out. */
  void indexEarlierRuns() throws IOException {
    for (Path path : earlier) {
      Segment segment = Segment.open(path);
      segments.add(segment);
      segment.scan(places::putIfAbsent);
    }
  }

  /** Returns once all these are on stable storage. After a failure the store must not be used. */
  synchronized void put(List<Batch> batches) throws IOException {
    List<Batch> fresh = batches.stream().filter(batch -> !has(batch.digest())).toList();
    if (!fresh.isEmpty()) {
      List<Segment.Place> written = current.append(fresh);
      for (int i = 0; i < fresh.size(); i++) {
        places.put(fresh.get(i).digest(), written.get(i));
      }
    }
  }

  boolean has(Digest digest) {
    return places.containsKey(digest);
  }

  /** The batch, checked against its digest. One that has rotted is forgotten. */
  @Nullable Batch get(Digest digest) {
    Segment.Place place = places.get(digest);
    if (place == null) {
      return null;
    }
    String cause = "it has another digest";
    try {
      Batch batch = Batch.decode(place.read());
      if (batch.digest().equals(digest)) {
        return batch;
      }
    } catch (IOException | IllegalArgumentException e) {
      cause = e.toString();
    }
    if (places.remove(digest, place)) {
      LOG.warn("a stored batch is unreadable and will be fetched again: {}", cause);
      losses.incrementAndGet();
    }
    return null;
  }

  /** How many batches have been found rotten since the start. */
  long losses() {
    return losses.get();
  }

  @Override
  public synchronized void close() throws IOException {
    for (Segment segment : segments) {
      segment.close();
    }
  }
}
