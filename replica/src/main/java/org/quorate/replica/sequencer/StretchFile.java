package org.quorate.replica.sequencer;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.base.Disk;
import org.quorate.base.RecordLog;
import org.quorate.consensus.Digest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file of a sequencer's {@link Stretch}es. They lie in any order, so a damaged one is repaired
 * by appending a good copy, and nothing is ever overwritten. A label follows each, in a record of
 * its own, so that a damaged stretch's place and digest are known after a restart too. Thread-safe.
 */
final class StretchFile implements AutoCloseable {
  static final String NAME = "stretches";

  private static final Logger LOG = LoggerFactory.getLogger(StretchFile.class);

  /** A label's first byte. A stretch begins with its version, from 1. */
  private static final int LABEL = 0;

  private record Stored(long offset, int length, Digest digest) {}

  private final Map<Integer, Stored> stored = new ConcurrentHashMap<>();
  private final NavigableSet<Integer> lost = new ConcurrentSkipListSet<>();
  private final RecordLog log;
  private volatile long syncedThrough;

  StretchFile(Disk disk, String owner) {
    log = RecordLog.open(disk, NAME, "quorate/stretches/1 " + owner, this::replay);
    syncedThrough = log.size();
  }

  private void replay(byte[] record, long offset) {
    ByteReader in = new ByteReader(record);
    if (in.u8() != LABEL) {
      stored.put(Stretch.numberOf(record), new Stored(offset, record.length, digestOf(record)));
      lost.remove(Stretch.numberOf(record));
      return;
    }
    int number = in.u32();
    if (stored.putIfAbsent(number, new Stored(in.u64(), in.u32(), Digest.of(in.bytes32())))
        == null) {
      lost.add(number);
    }
  }

  /** What replicas compare to agree on a stretch. */
  static Digest digestOf(byte[] stretch) {
    return Digest.hash("quorate/stretch/1", stretch);
  }

  /** The digest of a stretch that is here, or was until it was damaged. */
  @Nullable Digest digest(int number) {
    Stored one = stored.get(number);
    return one == null ? null : one.digest();
  }

  /** The first number, from the given one on, that this file has not held since it was opened. */
  int firstAbsent(int from) {
    int number = from;
    while (stored.containsKey(number)) {
      number++;
    }
    return number;
  }

  /** The stretches that were found damaged, and await a good copy. */
  List<Integer> lost() {
    return List.copyOf(lost);
  }

  /** One more than the highest number that it holds or held. */
  int count() {
    return stored.keySet().stream().mapToInt(number -> number + 1).max().orElse(0);
  }

  boolean hasLost() {
    return !lost.isEmpty();
  }

  /** A stretch's bytes, or null if it is absent or damaged. */
  byte @Nullable [] read(int number) {
    Stored one = stored.get(number);
    byte[] bytes = one == null || lost.contains(number) ? null : log.read(one.offset());
    if (one != null && bytes == null) {
      markLost(number, one);
    }
    return bytes;
  }

  /** What is left of a damaged stretch, or null if it is not damaged or nothing is. */
  byte @Nullable [] remains(int number) {
    Stored one = stored.get(number);
    return one == null || !lost.contains(number)
        ? null
        : log.readUnchecked(one.offset(), one.length());
  }

  private synchronized void markLost(int number, Stored unreadable) {
    if (unreadable.equals(stored.get(number)) && lost.add(number)) {
      LOG.warn("stretch {} of the log is damaged, and will be fetched again", number);
    }
  }

  /** Adds a stretch that is known to be right, unless a whole copy is here. */
  synchronized void add(byte[] stretch) {
    int number = Stretch.numberOf(stretch);
    if (!stored.containsKey(number) || lost.contains(number)) {
      Stored one = new Stored(log.size(), stretch.length, digestOf(stretch));
      ByteWriter label = new ByteWriter().u8(LABEL).u32(number).u64(one.offset()).u32(one.length());
      log.append(List.of(stretch, label.raw(one.digest().bytes()).bytes()));
      stored.put(number, one);
      lost.remove(number);
    }
  }

  void sync() {
    long size = log.size();
    if (syncedThrough < size) {
      log.sync();
      syncedThrough = size;
    }
  }

  @Override
  public void close() {
    log.close();
  }
}
