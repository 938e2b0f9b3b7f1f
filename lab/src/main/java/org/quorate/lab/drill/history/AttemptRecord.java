package org.quorate.lab.drill.history;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;
import org.quorate.lab.drill.Words;

/**
 * One line of a history: an attempt as the client saw it. Times are milliseconds from the start of
 * the load, and {@code arrivedMs} and {@code castMs} are the scheduled ones. Only a receipt has a
 * position.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record AttemptRecord(
    int member,
    Kind kind,
    String answers,
    int arrivedMs,
    int castMs,
    int endedMs,
    Outcome outcome,
    @Nullable Long position,
    @Nullable Spent spent) {

  /** What the member tried. */
  public enum Kind {
    FIRST,
    REPEAT,
    RACE,
    MALFORMED,
    /** The registrar's, as the member casts. */
    AMENDMENT,
    /** A ballot with a spare credential, whose index is the attempt's member. */
    NEW_CODE,
    ABANDON;

    @JsonValue
    @Override
    public String toString() {
      return Words.of(this);
    }
  }

  /** How it ended. {@code NONE} means neither a receipt nor a proven refusal: a lost voter. */
  public enum Outcome {
    RECEIPT,
    ALREADY_VOTED,
    REVOKED,
    CLOSED,
    INVALID,
    ABANDONED,
    LOGGED,
    REFUSED,
    NONE;

    @JsonValue
    @Override
    public String toString() {
      return Words.of(this);
    }
  }

  public AttemptRecord {
    if ((outcome == Outcome.RECEIPT) != (position != null)) {
      throw new IllegalArgumentException("a receipt has a position, and nothing else has one");
    }
  }

  public AttemptRecord(
      int member,
      Kind kind,
      String answers,
      int arrivedMs,
      int castMs,
      int endedMs,
      Outcome outcome,
      @Nullable Long position) {
    this(member, kind, answers, arrivedMs, castMs, endedMs, outcome, position, null);
  }

  public boolean hasReceipt() {
    return outcome == Outcome.RECEIPT;
  }

  /** Whether she got neither a receipt nor a proven refusal. */
  @JsonIgnore
  public boolean isLost() {
    return outcome == Outcome.NONE;
  }

  /** From her pressing Cast to the end, with every retry. */
  public int waitMs() {
    return endedMs - castMs;
  }
}
