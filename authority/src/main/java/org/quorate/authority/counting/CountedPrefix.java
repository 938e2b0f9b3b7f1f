package org.quorate.authority.counting;

import java.util.BitSet;
import java.util.Map;
import org.quorate.authority.identity.Authority;
import org.quorate.boardclient.reading.Outcome;
import org.quorate.boardclient.reading.Proceedings;
import org.quorate.protocol.entries.LogEvent;
import org.quorate.protocol.entries.LogRule;
import org.quorate.protocol.tally.CountFinder;

/** The count of a prefix of the log, and the state of the log's rule after it. */
public record CountedPrefix(Count count, LogRule rule) {
  static CountedPrefix empty(Authority self) {
    return new CountedPrefix(
        Count.empty(self, 0), new LogRule(LogRule.Limits.of(self.definition())));
  }

  /** Throws IllegalArgumentException unless the count and the voters make up a log. */
  static CountedPrefix restore(Authority self, Count count, BitSet voted) {
    LogRule.Limits limits = LogRule.Limits.of(self.definition());
    return new CountedPrefix(count, LogRule.restore(limits, count.to(), voted, count.events()));
  }

  /** How many entries have been counted. */
  public long size() {
    return count.to();
  }

  /**
   * Adds the next range.
   *
   * @throws Halt if it breaks the rule; the ledger must then be neither saved nor opened
   */
  void append(Count.Segment segment) {
    Map<Long, LogEvent> others = segment.count().events();
    int ballots = 0;
    for (long at = Math.max(1, segment.count().from()); at < segment.count().to(); at++) {
      LogEvent other = others.get(at);
      try {
        rule.append(other != null ? other : new LogEvent.Cast(segment.members()[ballots++]));
      } catch (IllegalArgumentException e) {
        throw new Halt("entry " + at + " is out of place: " + e.getMessage());
      }
    }
    count.append(segment.count());
  }

  /** Where the election stands. */
  Outcome outcome(CountFinder finder) {
    return count.outcome(finder).with(proceedings());
  }

  /** The same, with counts only if they have been found already. */
  Outcome withoutSearch() {
    return count.withoutSearch().with(proceedings());
  }

  private Proceedings proceedings() {
    return Proceedings.of(rule.deadline(), rule.amendments(), count.close().orElse(null));
  }
}
