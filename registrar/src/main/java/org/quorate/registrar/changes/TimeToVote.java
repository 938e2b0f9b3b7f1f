package org.quorate.registrar.changes;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.Definition;
import org.quorate.registrar.RegisterSession;

/**
 * The deadline in force, for one run of an {@link Amender}. A new code must be asked for before it,
 * and can then vote until the grace period ends. Thread-safe.
 */
public final class TimeToVote {
  private final RegisterSession desk;
  private final Definition definition;
  private @Nullable Instant inForce;

  public TimeToVote(RegisterSession desk) {
    this.desk = desk;
    definition = desk.board().manifest().definition();
  }

  /** How long a new code may be offered to the board: the desk's patience, or until voting ends. */
  Duration left() throws IOException {
    Instant patienceEnds = desk.clock().instant().plus(desk.patience());
    return patienceEnds.isBefore(definition.closes()) || patienceEnds.isBefore(end())
        ? desk.patience()
        : Duration.between(desk.clock().instant(), end());
  }

  /** Whether no code can vote any more. */
  public boolean hasEnded() throws IOException {
    return isPastDeadline() && !desk.clock().instant().isBefore(end());
  }

  boolean isPastDeadline() throws IOException {
    return isPastDeadlineAt(desk.clock().instant());
  }

  /** Whether the board's answer to a post may come after the deadline. */
  boolean isNearDeadline() throws IOException {
    return isPastDeadlineAt(desk.clock().instant().plus(desk.patience()));
  }

  private boolean isPastDeadlineAt(Instant time) throws IOException {
    return !time.isBefore(definition.closes()) && !time.isBefore(deadline());
  }

  private Instant end() throws IOException {
    return deadline().plus(definition.grace());
  }

  private synchronized Instant deadline() throws IOException {
    if (inForce == null) {
      inForce = desk.board().provenDeadline(desk.patience()).orElse(definition.closes());
    }
    return inForce;
  }

  /** Asks the board for any extension that matters by now, so that no later step waits for it. */
  public void learnDeadline() throws IOException {
    var _ = left();
  }

  /** Refuses a change that is asked for now, or else one that was begun and is being finished. */
  void require(boolean isNew) throws IOException {
    if (isNew ? isPastDeadline() : hasEnded()) {
      throw new IllegalStateException(hasPassed() + " Nothing was changed.");
    }
  }

  /** For a member who gets her new code after the deadline. */
  String mustHurry() throws IOException {
    return "the deadline has passed. A new code can vote only until %s, so she must vote at once."
        .formatted(Zones.text(end(), definition.zone()));
  }

  String hasPassed() throws IOException {
    return "the deadline, %s, has passed, so a new code could not vote."
        .formatted(Zones.text(deadline(), definition.zone()));
  }
}
