package org.quorate.boardclient.reading;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.quorate.election.Zones;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;
import org.quorate.protocol.entries.Close;

/**
 * What the log shows to have happened after the definition was signed, apart from ballots.
 *
 * @param deadline the definition's closing time, or that of the latest extension
 * @param endedBy null while the log has no close entry
 * @param endedAt the deadline, or the time in the officer's order; null while open, and for an
 *     order of version 1, which has none
 */
public record Proceedings(
    Instant deadline,
    Amendment.Counts amendments,
    @Nullable EndedBy endedBy,
    @Nullable Instant endedAt) {

  /** The two ways for voting to end. */
  public enum EndedBy {
    @JsonProperty("deadline")
    DEADLINE,
    @JsonProperty("officer")
    OFFICER
  }

  public static Proceedings of(Instant deadline, Amendment.Counts counts, @Nullable Close close) {
    if (close == null) {
      return new Proceedings(deadline, counts, null, null);
    }
    if (!close.byOfficer()) {
      return new Proceedings(deadline, counts, EndedBy.DEADLINE, deadline);
    }
    Instant time = close instanceof Close.Ordered order ? order.time() : null;
    return new Proceedings(deadline, counts, EndedBy.OFFICER, time);
  }

  /** How and when voting ended, and any extension and amendments, in whole sentences. */
  public List<String> sentences(Definition definition) {
    Function<Instant, String> time = instant -> Zones.text(instant, definition.zone());
    List<String> lines = new ArrayList<>();
    if (!deadline.equals(definition.closes())) {
      lines.add(
          "The authorities moved the deadline from %s to %s."
              .formatted(time.apply(definition.closes()), time.apply(deadline)));
    }
    lines.add(ending(time));
    if (!amendments.equals(Amendment.Counts.NONE)) {
      lines.add(
          String.format(
              Locale.ROOT,
              "The roll was amended. Codes replaced: %,d. Members added: %,d. Codes revoked: %,d.",
              amendments.replaced(),
              amendments.added(),
              amendments.revoked()));
    }
    return lines;
  }

  private String ending(Function<Instant, String> time) {
    String due = time.apply(deadline);
    if (endedBy == null) {
      return "Voting has not ended. The deadline is " + due + ".";
    }
    if (endedBy == EndedBy.DEADLINE) {
      return "Voting ended at the deadline, " + due + ".";
    }
    if (endedAt == null) {
      return "The officer closed voting by an order that states no time, so it may have been early."
          + " The deadline was "
          + due
          + ".";
    }
    return "The officer closed voting %s, by an order of %s. The deadline was %s."
        .formatted(
            endedAt.isBefore(deadline) ? "early" : "after the deadline", time.apply(endedAt), due);
  }
}
