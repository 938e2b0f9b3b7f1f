package org.quorate.board;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.quorate.board.LogIndex.Source;
import org.quorate.consensus.Digest;

/**
 * Fetches the committed batches of this worker's lanes that it missed or lost, so that every
 * replica comes to hold the whole log again after an outage, a wipe or damage.
 */
final class Repair {
  /** A batch gets this long to arrive in the usual way. */
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private static final int PER_REQUEST = 32;

  /** A few batches that went astray do not make a running worker unhealthy. */
  private static final int TOLERATED = 256;

  private final LogIndex log;
  private final BatchStore store;
  private final Vault vault;
  private final Fetcher fetcher;
  private final IntPredicate ownLane;
  private List<Source> missing = new ArrayList<>();
  private int examined;
  private long lossesSeen;
  private long examinedAt = System.nanoTime();
  private boolean examinedWhenCurrent;
  private volatile int behind;
  private volatile boolean complete;

  Repair(LogIndex log, BatchStore store, Vault vault, Fetcher fetcher, IntPredicate ownLane) {
    this.log = log;
    this.store = store;
    this.vault = vault;
    this.fetcher = fetcher;
    this.ownLane = ownLane;
  }

  /**
   * Call it often. Each period it fetches what was missing a period ago and still is.
   *
   * @param indexCurrent whether the index has caught up with a quorum
   */
  void step(boolean indexCurrent) {
    if (System.nanoTime() - examinedAt >= PERIOD.toNanos()) {
      fetchMissing();
    }
    if (missing.isEmpty() || System.nanoTime() - examinedAt >= PERIOD.toNanos()) {
      complete = missing.isEmpty() ? complete || examinedWhenCurrent : complete && behind == 0;
      examine();
      examinedWhenCurrent = indexCurrent;
    }
  }

  private void fetchMissing() {
    missing.removeIf(source -> store.has(source.digest()));
    for (int from = 0; from < missing.size(); from += PER_REQUEST) {
      behind = missing.size() - from;
      complete &= behind <= TOLERATED;
      List<Source> wanted = missing.subList(from, Math.min(missing.size(), from + PER_REQUEST));
      Map<Digest, Batch> found = fetcher.fetch(wanted);
      vault.put(
          wanted.stream()
              .map(source -> found.get(source.digest()))
              .filter(Objects::nonNull)
              .toList());
    }
    missing.removeIf(source -> store.has(source.digest()));
    behind = missing.size();
  }

  private void examine() {
    if (store.losses() != lossesSeen) {
      lossesSeen = store.losses();
      missing = new ArrayList<>();
      examined = 0;
    }
    for (int known = log.sourceCount(); examined < known; examined++) {
      Source source = log.source(examined);
      if (ownLane.test(source.lane()) && !store.has(source.digest())) {
        missing.add(source);
      }
    }
    behind = missing.size();
    examinedAt = System.nanoTime();
  }

  /** Committed batches that this worker should hold and does not. */
  int behind() {
    return behind;
  }

  /**
   * False from a start, or from finding a large gap, until all that was missing has been stored.
   */
  boolean complete() {
    return complete;
  }
}
