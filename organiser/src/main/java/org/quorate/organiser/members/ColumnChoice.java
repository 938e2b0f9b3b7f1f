package org.quorate.organiser.members;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which headings hold the ids and the addresses: those that the user gave, or else those that the
 * roll was read by, or else the usual ones.
 *
 * @param roll null for the list that a roll is made from
 */
record ColumnChoice(String id, String email, @Nullable RollColumns roll) {
  List<Pattern> idPatterns() {
    return patterns(id, roll == null ? "" : roll.id(), Headings.ID);
  }

  List<Pattern> emailPatterns() {
    return patterns(email, roll == null ? "" : roll.email(), Headings.EMAIL);
  }

  private static List<Pattern> patterns(String given, String ofRoll, List<Pattern> usual) {
    if (!given.isEmpty()) {
      return Headings.exactly(given);
    }
    return Headings.key(ofRoll).isEmpty()
        ? usual
        : Stream.concat(Headings.exactly(ofRoll).stream(), usual.stream()).toList();
  }
}
