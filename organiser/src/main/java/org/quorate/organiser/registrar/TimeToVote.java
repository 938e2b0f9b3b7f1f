package org.quorate.organiser.registrar;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.Definition;

/**
 * The deadline in force, for one run of an {@link Amender}. A later code could not vote.
 * Thread-safe.
 */
final class TimeToVote {
  private final HelpDesk desk;
  private final Definition definition;
  private @Nullable Instant inForce;

  TimeToVote(HelpDesk desk) {
    this.desk = desk;
    definition = desk.board().manifest().definition();
  }

  /**
   * How long a new code may be offered to the board: the desk's patience, or until the deadline.
   */
  Duration left() throws IOException {
    Instant patienceEnds = desk.clock().instant().plus(desk.patience());
    return patienceEnds.isBefore(definition.closes()) || patienceEnds.isBefore(deadline())
        ? desk.patience()
        : Duration.between(desk.clock().instant(), deadline());
  }

  private synchronized Instant deadline() throws IOException {
    if (inForce == null) {
      inForce = desk.board().provenDeadline(desk.patience()).orElse(definition.closes());
    }
    return inForce;
  }

  /** Asks the board for any extension that matters by now, so that no later step waits for it. */
  void learnDeadline() throws IOException {
    var _ = left();
  }

  void require() throws IOException {
    if (!left().isPositive()) {
      throw new IllegalStateException(hasPassed() + " Nothing was changed.");
    }
  }

  String hasPassed() throws IOException {
    return "the deadline, %s, has passed, so a new code could not vote."
        .formatted(Zones.text(deadline(), definition.zone()));
  }
}
