package org.quorate.replica.worker;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Disk;
import org.quorate.base.DiskWatch;
import org.quorate.base.FolderDisk;
import org.quorate.base.RecordLog;
import org.quorate.consensus.Digest;
import org.quorate.replica.sequencer.BatchHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The batches that a worker has signed for or fetched, by digest, until their entries are in
 * bundles. They lie in segments: one is written, and older ones are {@link #retire}d whole.
 *
 * <p>Each run starts a new segment, so the store is usable at once: earlier ones are indexed
 * meanwhile, by {@link #indexEarlierRuns}. A record is a batch's digest and then its bytes.
 */
public final class BatchStore implements Closeable {
  /** What memory indexes is a segment or two, however long the election runs. */
  static final long SEGMENT_BYTES = 32 << 20;

  /** The order of {@link #undecided}: by bytes, unsigned. */
  static final Comparator<Digest> ORDER =
      Comparator.comparing(Digest::bytes, Arrays::compareUnsigned);

  private static final Logger LOG = LoggerFactory.getLogger(BatchStore.class);
  private static final String TITLE = "quorate/batches/2";
  private static final String PREFIX = "segment-";

  /** One file. */
  record Segment(String name, RecordLog log) {}

  /** {@code loggedBelow} is a position that the batch's logged entries precede, if one is known. */
  private record Place(Segment segment, long offset, long loggedBelow) {
    Place(Segment segment, long offset) {
      this(segment, offset, Long.MAX_VALUE);
    }
  }

  private final Path folder;
  private final Disk disk;
  private final List<String> earlier;
  private final List<Segment> full = new CopyOnWriteArrayList<>();
  private final Map<Digest, Place> places = new ConcurrentHashMap<>();

  /** Those of them that are not known to be {@link #logged}. */
  private final NavigableSet<Digest> unlogged = new ConcurrentSkipListSet<>(ORDER);

  private final AtomicInteger losses = new AtomicInteger();
  private volatile Segment current;
  private int lastNumber;
  private boolean unusable;

  public BatchStore(Path folder) throws IOException {
    this(folder, new DiskWatch());
  }

  BatchStore(Path folder, DiskWatch watch) throws IOException {
    this.folder = folder;
    disk = new FolderDisk(folder, watch);
    earlier = names(PREFIX);
    lastNumber =
        earlier.isEmpty() ? 0 : Integer.parseInt(earlier.getLast().substring(PREFIX.length()));
    try {
      current = nextSegment();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private List<String> names(String prefix) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches(prefix + "\\d{6}"))
          .sorted()
          .toList();
    }
  }

  private Segment nextSegment() {
    String name = PREFIX + String.format(Locale.ROOT, "%06d", ++lastNumber);
    return new Segment(name, RecordLog.open(disk, name, TITLE, (_, _) -> {}));
  }

  /** Blocks while it reads them all, and moves those of release 0.2.0 into new segments. */
  void indexEarlierRuns() throws IOException {
    for (String name : earlier.reversed()) {
      Finder finder = new Finder();
      Segment segment = new Segment(name, RecordLog.openFinished(disk, name, TITLE, finder));
      full.addFirst(segment);
      finder.found.forEach((digest, at) -> places.putIfAbsent(digest, new Place(segment, at)));
      unlogged.addAll(finder.found.keySet());
    }
    for (String name : names("batches-")) {
      FirstFormatSegment.read(
          folder.resolve(name),
          records -> {
            // An earlier start may have ended before it had copied them all.
            append(records.stream().filter(record -> !has(digestIn(record))).toList());
            rotateIfLarge();
          });
      Files.delete(folder.resolve(name));
    }
  }

  /** Past damage, what looks like a record may lie in a batch, whose bytes a liar chose. */
  private static final class Finder implements ObjLongConsumer<byte[]> {
    final Map<Digest, Long> found = new HashMap<>();
    private long soundThrough = (long) RecordLog.FRAME_BYTES + TITLE.length();

    @Override
    public void accept(byte[] record, long at) {
      if (at == soundThrough) {
        soundThrough += RecordLog.FRAME_BYTES + record.length;
      } else if (!isBatch(record)) {
        return;
      }
      found.put(digestIn(record), at);
    }

    private static boolean isBatch(byte[] record) {
      try {
        return Batch.decode(batchIn(record)).digest().equals(digestIn(record));
      } catch (IllegalArgumentException planted) {
        return false;
      }
    }
  }

  /** Returns once all these are on stable storage. After a failure the store takes no more. */
  public void put(List<Batch> batches) throws IOException {
    List<byte[]> records = new ArrayList<>();
    for (Batch batch : batches) {
      if (!has(batch.digest())) {
        byte[] body = batch.encode();
        ByteBuffer record = ByteBuffer.allocate(Digest.BYTES + body.length);
        records.add(record.put(batch.digest().bytes()).put(body).array());
      }
    }
    try {
      if (!records.isEmpty()) {
        append(records);
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private synchronized void append(List<byte[]> records) {
    if (unusable) {
      throw new UncheckedIOException(new IOException("the batch store has failed or is closed"));
    }
    if (!records.isEmpty()) {
      unusable = true;
      long[] offsets = current.log().append(records);
      current.log().sync();
      unusable = false;
      for (int i = 0; i < offsets.length; i++) {
        Digest digest = digestIn(records.get(i));
        places.put(digest, new Place(current, offsets[i]));
        unlogged.add(digest);
      }
    }
  }

  /** Notes that the log has taken a batch, which spares {@link #retire} from reading it again. */
  void logged(Digest digest, long below) {
    places.computeIfPresent(
        digest, (_, place) -> new Place(place.segment(), place.offset(), below));
    unlogged.remove(digest);
  }

  /**
   * Lists the batches that the log may yet take, from after a digest on.
   *
   * @param neededBelow as {@link LogIndex#neededBelow}
   */
  List<Digest> undecided(Digest after, int most, ToLongFunction<BatchHeader> neededBelow) {
    List<Digest> found = new ArrayList<>();
    for (var each = unlogged.tailSet(after, false).iterator();
        each.hasNext() && found.size() < most; ) {
      Digest digest = each.next();
      byte[] batch = get(digest);
      if (batch != null) {
        long below = neededBelow.applyAsLong(Batch.decode(batch).header());
        if (below == Long.MAX_VALUE) {
          found.add(digest);
        } else {
          logged(digest, below);
        }
      }
    }
    return found;
  }

  /** How many batches this run has found damaged, and forgotten. */
  int losses() {
    return losses.get();
  }

  boolean has(Digest digest) {
    return places.containsKey(digest);
  }

  /** The batch's bytes, if its checksum holds. One that has rotted joins the remains. */
  byte @Nullable [] get(Digest digest) {
    Place place = places.get(digest);
    byte[] record = place == null ? null : place.segment().log().read(place.offset());
    if (record != null) {
      return batchIn(record);
    }
    if (place != null && places.remove(digest, place)) {
      losses.incrementAndGet();
      LOG.warn("a batch in {} is damaged, and will be fetched again", place.segment().name());
    }
    return null;
  }

  /** What is left of these batches, as {@link BatchRemains#find} gives it. */
  List<byte[]> remains(List<Digest> digests) {
    return BatchRemains.find(
        digests, segments().stream().flatMap(one -> one.log().remains().stream()).toList());
  }

  long bytes() {
    return segments().stream().mapToLong(segment -> segment.log().size()).sum();
  }

  private List<Segment> segments() {
    return Stream.concat(Stream.of(current), full.stream()).toList();
  }

  /** Starts a new segment if it is time, without holding up {@link #put}. For one thread. */
  void rotateIfLarge() {
    if (current.log().size() >= SEGMENT_BYTES) {
      Segment next = nextSegment();
      synchronized (this) {
        full.add(current);
        current = next;
      }
    }
  }

  /** The segments that are no longer written, oldest first. */
  List<Segment> fullSegments() {
    return List.copyOf(full);
  }

  /**
   * Deletes a full segment, after moving the batches that are still needed to the current one. If
   * those are most of it, or this finds the first damage in it, it stays, and the result is false.
   *
   * @param settled no batch that was {@link #logged} below this position is needed
   * @param needed judges the others
   */
  boolean retire(Segment segment, long settled, Predicate<Batch> needed) throws IOException {
    boolean wasDamaged = segment.log().isDamaged();
    List<byte[]> keep = new ArrayList<>();
    for (Place place : places.values()) {
      if (place.segment().equals(segment) && place.loggedBelow() > settled) {
        byte[] record = segment.log().read(place.offset());
        if (record == null) {
          losses.incrementAndGet();
        } else if (needed.test(Batch.decode(batchIn(record)))) {
          keep.add(record);
        }
      }
    }
    if (segment.log().isDamaged() != wasDamaged
        || keep.stream().mapToLong(record -> record.length).sum() > SEGMENT_BYTES / 2) {
      return false;
    }
    append(keep);
    full.remove(segment);
    places.values().removeIf(place -> place.segment().equals(segment));
    synchronized (this) {
      unlogged.removeIf(digest -> !has(digest));
    }
    segment.log().close();
    Files.delete(folder.resolve(segment.name()));
    return true;
  }

  /** Finds a segment that is gone or cut short, without reading the others. */
  void checkFiles() {
    disk.restoreNames();
    for (Segment segment : segments()) {
      long written = segment.log().size();
      if (!segment.log().isDamaged()
          && folder.resolve(segment.name()).toFile().length() < written) {
        scrub(segment);
      }
    }
  }

  /** Reads one segment again, and forgets what is damaged. Tells whether there was one. */
  boolean scrub(int piece) {
    List<Segment> all = segments();
    if (piece < all.size()) {
      scrub(all.get(piece));
    }
    return piece < all.size();
  }

  private void scrub(Segment segment) {
    segment.log().scrub();
    if (segment.log().isDamaged()) {
      places.forEach(
          (digest, place) -> {
            if (place.segment().equals(segment)) {
              var _ = get(digest);
            }
          });
    }
  }

  private static Digest digestIn(byte[] record) {
    return Digest.of(Arrays.copyOf(record, Digest.BYTES));
  }

  private static byte[] batchIn(byte[] record) {
    return Arrays.copyOfRange(record, Digest.BYTES, record.length);
  }

  @Override
  public synchronized void close() {
    unusable = true;
    current.log().close();
    full.forEach(segment -> segment.log().close());
  }
}
