package org.quorate.boardclient.health;

import java.time.Instant;

/**
 * What a counter says at {@link #PATH} of the log as far as it has counted it. Nothing signs it.
 *
 * @param election its id, since the same keys and addresses may serve another
 */
public record CountedDeadline(String election, Instant deadline, boolean closed) {
  public static final String PATH = "/closing/deadline";

  public CountedDeadline {
    Claimed.time(deadline);
  }
}
