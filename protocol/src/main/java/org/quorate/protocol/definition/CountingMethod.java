package org.quorate.protocol.definition;

import java.util.Locale;

/** What a member gives for a question, and how the winners follow. */
public enum CountingMethod {
  /** She marks boxes, and each mark is a vote. */
  VOTES,
  /** She scores every option, and the highest totals win. */
  SCORE,
  /** She ranks all options, and each gets a point for every one below it. */
  BORDA,
  /** She ranks all options, which are compared in pairs by their strongest paths. */
  SCHULZE;

  public boolean isRanked() {
    return this == BORDA || this == SCHULZE;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
