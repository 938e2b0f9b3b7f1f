package org.quorate.authority.issuing;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import org.quorate.protocol.Definition;

/** When voters are served, by this authority's own clock. Thread-safe. */
public final class VotingHours {
  /**
   * Where the election stands. In {@code GRACE}, started sessions may finish but none may start.
   */
  public enum Phase {
    EARLY,
    OPEN,
    GRACE,
    CLOSED
  }

  private final Definition definition;
  private final Clock clock;
  private volatile Instant closes;
  private volatile boolean boardClosed;

  public VotingHours(Definition definition, Clock clock) {
    this.definition = definition;
    this.clock = clock;
    this.closes = definition.closes();
  }

  public Phase phase() {
    Instant now = clock.instant();
    if (now.isBefore(closes)) {
      return now.isBefore(definition.opens()) ? Phase.EARLY : Phase.OPEN;
    }
    return now.isBefore(closes.plus(definition.grace())) ? Phase.GRACE : Phase.CLOSED;
  }

  Instant closes() {
    return closes;
  }

  Duration untilOpening() {
    return Duration.between(clock.instant(), definition.opens());
  }

  boolean isBoardClosed() {
    return boardClosed;
  }

  /** The board has certified an extension. */
  synchronized void extendTo(Instant deadline) {
    if (!boardClosed && deadline.isAfter(closes)) {
      closes = deadline;
    }
  }

  /** The board has certified its close entry, so no new session could lead to a counted ballot. */
  synchronized void boardClosed() {
    boardClosed = true;
    Instant now = clock.instant();
    if (now.isBefore(closes)) {
      closes = now;
    }
  }
}
