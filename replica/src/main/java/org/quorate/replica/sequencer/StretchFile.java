package org.quorate.replica.sequencer;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.quorate.base.Disk;
import org.quorate.base.RecordLog;
import org.quorate.consensus.Digest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file of a sequencer's {@link Stretch}es. They lie in any order, so a damaged one is repaired
 * by appending a good copy, and nothing is ever overwritten. Thread-safe.
 */
final class StretchFile implements AutoCloseable {
  static final String NAME = "stretches";

  private static final Logger LOG = LoggerFactory.getLogger(StretchFile.class);

  private record Stored(long offset, Digest digest) {}

  private final Map<Integer, Stored> stored = new ConcurrentHashMap<>();
  private final NavigableSet<Integer> lost = new ConcurrentSkipListSet<>();
  private final RecordLog log;
  private volatile long syncedThrough;

  StretchFile(Disk disk, String owner) {
    log =
        RecordLog.open(
            disk,
            NAME,
            "quorate/stretches/1 " + owner,
            (bytes, offset) ->
                stored.put(Stretch.numberOf(bytes), new Stored(offset, digestOf(bytes))));
    syncedThrough = log.size();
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

  /** The stretches that were found damaged while running, and await a good copy. */
  List<Integer> lost() {
    return List.copyOf(lost);
  }

  boolean hasLost() {
    return !lost.isEmpty();
  }

  /** A stretch's bytes, or null if it is absent or damaged. */
  byte @Nullable [] read(int number) {
    Stored one = stored.get(number);
    byte[] bytes = one == null ? null : log.read(one.offset());
    if (one != null && bytes == null) {
      markLost(number, one);
    }
    return bytes;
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
      stored.put(number, new Stored(log.append(stretch), digestOf(stretch)));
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
