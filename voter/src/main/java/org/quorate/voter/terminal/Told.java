package org.quorate.voter.terminal;

import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.quorate.voter.terminal.Evidence.Fact;
import org.quorate.voter.terminal.Evidence.Source;
import org.quorate.voter.terminal.Evidence.Whose;

/**
 * What a member is told. The page's {@code told.ts} is its twin, and testdata/told/cases.txt holds
 * both to the same cases.
 *
 * @param source of her receipt, if she has one
 * @param unused whether the ballot lacks the answers that she gave in this run
 */
record Told(Kind kind, @Nullable Source source, boolean unused) {

  enum Kind {
    CAST,
    CAST_EARLIER,
    ALREADY_VOTED,
    /** She holds a receipt for a ballot that the log lacks, and will not take again. */
    LOST,
    REVOKED,
    CLOSED,
    NOT_RUNNING,
    INVALID,
    INACTIVE,
    /** One of the last three, unless the site's copy turns out to have her ballot. */
    AWAITS_COPY,
    /** Voting has ended, and no replica says whether she has a ballot. */
    UNANSWERED,
    POSTING,
    ENDED,
    LATE,
    OPEN;

    /** Whether nothing more is asked of her or of the nodes. */
    boolean endsVisit() {
      return this != POSTING && this != ENDED && this != LATE && this != OPEN;
    }
  }

  /** A proof beats the word of f + 1 replicas, and that beats silence, whichever came first. */
  static Told of(Evidence evidence) {
    Set<Fact> facts = evidence.facts();
    Source source =
        Stream.of(Source.values()).filter(evidence.ballots()::containsKey).findFirst().orElse(null);
    boolean refused = facts.contains(Fact.REVOKED) || facts.contains(Fact.CLOSED);
    if (source == Source.SAVED && refused) {
      return new Told(Kind.LOST, source, false);
    }
    if (source != null && !(source == Source.SAVED && facts.contains(Fact.NO_BALLOT))) {
      Whose whose = evidence.ballots().get(source);
      boolean unused = isUnused(facts, whose);
      if (whose == Whose.OTHER || unused) {
        return new Told(Kind.ALREADY_VOTED, source, unused);
      }
      return new Told(whose == Whose.THESE ? Kind.CAST : Kind.CAST_EARLIER, source, false);
    }
    if (refused) {
      return plain(facts.contains(Fact.REVOKED) ? Kind.REVOKED : Kind.CLOSED);
    }
    if (facts.contains(Fact.NOT_RUNNING)) {
      return unsigned(facts, Kind.NOT_RUNNING);
    }
    if (facts.contains(Fact.INVALID)) {
      return unsigned(facts, Kind.INVALID);
    }
    if (facts.contains(Fact.INACTIVE)) {
      return unsigned(facts, Kind.INACTIVE);
    }
    if (facts.contains(Fact.ENDED) && facts.contains(Fact.SILENT)) {
      return new Told(Kind.UNANSWERED, null, isUnused(facts, evidence.made()));
    }
    if (evidence.made() != null) {
      return new Told(Kind.POSTING, null, isUnused(facts, evidence.made()));
    }
    if (facts.contains(Fact.ENDED)) {
      return plain(Kind.ENDED);
    }
    boolean isLate = facts.contains(Fact.LATE) && !facts.contains(Fact.EXTENDED);
    return plain(isLate ? Kind.LATE : Kind.OPEN);
  }

  private static Told unsigned(Set<Fact> facts, Kind word) {
    return plain(facts.contains(Fact.SEARCHED) ? word : Kind.AWAITS_COPY);
  }

  private static boolean isUnused(Set<Fact> facts, @Nullable Whose whose) {
    return facts.contains(Fact.ANSWERED) && whose != Whose.THESE;
  }

  private static Told plain(Kind kind) {
    return new Told(kind, null, false);
  }
}
