package org.quorate.boardclient.health;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What keeps a counter from closing or opening, as it says at {@link #PATH}. Nothing signs it.
 *
 * @param holdsUntil a deadline after the log's that its authority has signed and not withdrawn
 * @param goneBack how the board's log falls short of a head that this counter has seen
 * @param unconfirmed why it opens only once its operator posts to {@link #CONFIRM}
 */
public record ClosingState(
    @Nullable Instant holdsUntil, @Nullable String goneBack, @Nullable String unconfirmed) {
  public static final String PATH = "/closing";
  public static final String CONFIRM = "/closing/confirm";

  /** Gives and takes the {@link org.quorate.election.OperatorHold}, for its own authority alone. */
  public static final String HOLD = "/closing/hold";

  public ClosingState {
    if (holdsUntil != null) {
      Claimed.time(holdsUntil);
    }
  }
}
