package org.quorate.client.casting;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * How soon a member at home may try another sealer after one has kept her waiting. She cannot tell
 * a dead server from an overloaded one, and each try costs a handshake. So her tries get ever
 * rarer, or a crowd of them would keep the servers overloaded for good. Servers that refuse at once
 * cost nobody anything, and do not slow her down. Thread-safe; times are in nanoseconds.
 */
final class FailoverDelay {
  static final long FIRST_GAP = Duration.ofMillis(500).toNanos();

  /** The gap stops growing at 32 s. */
  private static final int MOST_DOUBLINGS = 6;

  private final int quickTries;
  private long lastStart;
  private boolean lastWasOverdue;
  private boolean sawSlowness;
  private int tries;
  private int doublings;
  private double jitter = 1;

  /** {@code quickTries} is how many sealers may be dead, which she gets past without a gap. */
  FailoverDelay(int quickTries) {
    this.quickTries = quickTries;
  }

  /** How long she must still wait before her next attempt. */
  synchronized long remaining(boolean cast, long now) {
    if (!lastWasOverdue || isQuick(cast)) {
      return 0;
    }
    return Math.max(0, lastStart + (long) ((FIRST_GAP << doublings) * jitter) - now);
  }

  synchronized void started(boolean cast, long now) {
    if (lastWasOverdue) {
      doublings = isQuick(cast) ? doublings : Math.min(MOST_DOUBLINGS, doublings + 1);
      tries++;
    }
    lastStart = now;
    lastWasOverdue = false;
    jitter = ThreadLocalRandom.current().nextDouble(0.75, 1.25);
  }

  synchronized void overdue() {
    lastWasOverdue = true;
  }

  /** An overdue reply has come after all, so that server was slow and not dead. */
  synchronized void cameLate() {
    sawSlowness = true;
  }

  /** A sealer has opened her session in good time. */
  synchronized void openedPromptly() {
    lastWasOverdue = false;
    sawSlowness = false;
    tries = 0;
    doublings = 0;
  }

  private boolean isQuick(boolean cast) {
    return cast && !sawSlowness && tries < quickTries;
  }
}
