package org.quorate.lab.drill.fleet;

import java.time.Duration;
import java.time.Instant;

/** Decides how long a start waits for what is not ready. One machine in a thousand may be lost. */
final class Stragglers {
  /** One process may be left behind for so many hosts, so a small drill waits for all. */
  private static final int HOSTS_FOR_EACH = 50;

  /** They are left once none has become ready for this long. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final int most;
  private int fewest = Integer.MAX_VALUE;
  private Instant until = Instant.MAX;

  Stragglers(int hosts) {
    most = hosts / HOSTS_FOR_EACH;
  }

  boolean areAwaited(int late, Instant now) {
    if (late < fewest) {
      fewest = late;
      until = now.plus(PATIENCE);
    }
    return late > most || (late > 0 && now.isBefore(until));
  }
}
