package org.quorate.memberlist;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Which headings hold the ids and the addresses: those that the user gave, or else the usual ones.
 *
 * @param isLater false for the list that a roll is made from
 */
record ColumnChoice(String id, String email, boolean isLater) {
  List<Pattern> idPatterns() {
    return id.isEmpty() ? Headings.ID : Headings.exactly(id);
  }

  List<Pattern> usualEmailPatterns() {
    return isLater ? Headings.exactly("email") : Headings.EMAIL;
  }
}
