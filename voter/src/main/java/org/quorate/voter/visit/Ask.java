package org.quorate.voter.visit;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.line.Ticket;

/** What a member asks of a node. Sessions are numbered by her, from 1. */
public sealed interface Ask {
  /** With {@code lookUp}, the server asks the board whether she has voted. */
  record Hello(boolean lookUp) implements Ask {}

  /** {@code ahead} says that she has not pressed Cast yet. */
  record Open(int session, Set<Integer> without, @Nullable Ticket ticket, boolean ahead)
      implements Ask {}

  /** Asks another authority than her sealer to get her these authorities' masks. */
  record Fetch(int session, Set<Integer> wanted) implements Ask {}

  @SuppressWarnings("ArrayRecordComponent")
  record Commit(int session, boolean[] answers, boolean ahead) implements Ask {}

  record Respond(int session, boolean ahead) implements Ask {}

  record Post() implements Ask {}

  record LookUp() implements Ask {}
}
