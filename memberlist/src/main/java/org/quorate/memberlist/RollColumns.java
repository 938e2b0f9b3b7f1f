package org.quorate.memberlist;

import java.util.List;

/**
 * The headings of the list that the roll was made from.
 *
 * @param id empty if it is not known
 * @param email empty if it is not known, or the list had no such column
 * @param others as the file of codes has them, where a repeated one ends with a number
 */
public record RollColumns(String id, String email, List<String> others) {}
