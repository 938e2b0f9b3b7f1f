package org.quorate.mail;

import java.time.Instant;
import java.util.BitSet;
import java.util.Optional;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.Definition;

/**
 * What decides whether a message that asks its reader to vote is still true.
 *
 * @param revoked by roll index
 * @param voted by roll index
 */
public record VotingState(Instant deadline, boolean closed, BitSet revoked, BitSet voted) {
  /** All that the definition alone can tell. */
  public static VotingState atStart(Definition definition) {
    return new VotingState(definition.closes(), false, new BitSet(), new BitSet());
  }

  /** Why nobody can vote any more, if that is so. */
  Optional<String> whyOver(Definition definition) {
    if (closed) {
      return Optional.of("the election has closed, so nobody can vote any more.");
    }
    return Instant.now().isBefore(deadline)
        ? Optional.empty()
        : Optional.of(
            "the deadline, %s, has passed.".formatted(Zones.text(deadline, definition.zone())));
  }
}
