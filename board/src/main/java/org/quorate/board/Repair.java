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
  static final Duration PERIOD = Duration.ofSeconds(1);

  private static final int PER_REQUEST = 32;

  private final LogIndex log;
  private final BatchStore store;
  private final Vault vault;
  private final Fetcher fetcher;
  private final IntPredicate ownLane;
  private List<Source> missing = new ArrayList<>();
  private int examined;
  private long lossesSeen;
  private volatile int behind;

  Repair(LogIndex log, BatchStore store, Vault vault, Fetcher fetcher, IntPredicate ownLane) {
    this.log = log;
    this.store = store;
    this.vault = vault;
    this.fetcher = fetcher;
    this.ownLane = ownLane;
  }

  /** Fetches what was missing a period ago and still is, then notes what is missing now. */
  void pass() {
    missing.removeIf(source -> store.has(source.digest()));
    for (int from = 0; from < missing.size(); from += PER_REQUEST) {
      behind = missing.size() - from;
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
  }

  /** Batches that are overdue. */
  int behind() {
    return behind;
  }
}
