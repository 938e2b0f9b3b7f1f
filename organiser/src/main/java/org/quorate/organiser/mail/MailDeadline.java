package org.quorate.organiser.mail;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import org.quorate.client.reading.BoardQuery;
import org.quorate.election.Zones;
import org.quorate.protocol.Definition;

/** The deadline that messages give. The manifest does not know of a later close; the board does. */
public final class MailDeadline {
  /** Codes may well go out before the nodes are up. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private MailDeadline() {}

  /** Fails if the election has closed, since every message asks its reader to vote. */
  public static Instant ask(BoardQuery board, Consumer<String> warn) throws IOException {
    Definition definition = board.manifest().definition();
    try {
      var _ = board.highestHead(PATIENCE);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      warn.accept(
          "the board did not answer, so the messages give the first deadline, %s, even if it has been moved."
              .formatted(Zones.text(definition.closes(), definition.zone())));
      return definition.closes();
    }
    if (board.closed(PATIENCE).isPresent()) {
      throw new IllegalStateException("the election has closed, so nobody can vote any more.");
    }
    return board.provenDeadline(PATIENCE).orElse(definition.closes());
  }
}
