package org.quorate.organiser.members;

import java.util.List;

/**
 * The headings of the list that the roll was made from.
 *
 * @param id empty if it is not known
 * @param email empty if it is not known, or the list had no such column
 * @param others as the file of codes has them, where a repeated one ends with a number
 */
public record RollColumns(String id, String email, List<String> others) {
  public static final RollColumns UNKNOWN = new RollColumns("", "", List.of());

  /** Whether that list had this heading over something else than the ids or the addresses. */
  boolean hasOther(String heading) {
    String key = Headings.key(heading);
    return others.stream()
        .anyMatch(other -> Headings.key(other).equals(key) || other.equals(heading + " 2"));
  }
}
