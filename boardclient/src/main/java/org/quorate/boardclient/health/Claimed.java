package org.quorate.boardclient.health;

import java.time.Instant;

/** The ranges of what nodes say of themselves. An answer outside them is no answer. */
final class Claimed {
  private static final Instant FAR = Instant.parse("9999-12-31T00:00:00Z");

  /** Far above any log, and far below where sums of them overflow. */
  private static final long MOST = 1L << 48;

  private Claimed() {}

  static void time(Instant time) {
    if (time.isBefore(Instant.EPOCH) || time.isAfter(FAR)) {
      throw new IllegalArgumentException("it gives a time that is out of range");
    }
  }

  static void counts(long... counts) {
    for (long count : counts) {
      if (count < 0 || count > MOST) {
        throw new IllegalArgumentException("it gives a count that is out of range");
      }
    }
  }
}
