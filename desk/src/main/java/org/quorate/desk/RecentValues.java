package org.quorate.desk;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.Optional;

/**
 * Values that are kept in memory for a time. Past 32 million characters the oldest go. Thread-safe.
 */
final class RecentValues<V> {
  private static final long MOST_CHARS = 32_000_000;

  /** About what an entry takes besides its text. */
  private static final int ENTRY_CHARS = 1000;

  private record Entry<V>(V value, long chars, Instant ends) {}

  private final LinkedHashMap<String, Entry<V>> entries = new LinkedHashMap<>();
  private final Duration life;
  private final InstantSource clock;
  private long chars;

  RecentValues(Duration life, InstantSource clock) {
    this.life = life;
    this.clock = clock;
  }

  synchronized void put(String key, V value, long length) {
    var entry = new Entry<>(value, length + ENTRY_CHARS, clock.instant().plus(life));
    Entry<V> earlier = entries.putLast(key, entry);
    chars += entry.chars - (earlier == null ? 0 : earlier.chars);
    dropOld();
  }

  synchronized Optional<V> get(String key) {
    dropOld();
    return Optional.ofNullable(entries.get(key)).map(Entry::value);
  }

  private void dropOld() {
    var oldestFirst = entries.sequencedValues();
    while (!entries.isEmpty()
        && (chars > MOST_CHARS || oldestFirst.getFirst().ends.isBefore(clock.instant()))) {
      chars -= oldestFirst.removeFirst().chars;
    }
  }
}
