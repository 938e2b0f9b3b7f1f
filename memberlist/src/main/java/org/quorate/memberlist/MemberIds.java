package org.quorate.memberlist;

import org.quorate.election.DisplayText;

/** Compares members' ids across files that a spreadsheet may have saved. */
public final class MemberIds {
  private MemberIds() {}

  /** The same for ids that differ only in leading zeros, case or punctuation. */
  public static String likeness(String id) {
    return Repeats.idKey(id);
  }

  /** Whether they differ only in their numbers and their letters. */
  static boolean haveOneFormat(String id, String other) {
    return format(id).equals(format(other));
  }

  private static String format(String id) {
    return id.replaceAll("\\p{L}+", "a").replaceAll("\\p{N}+", "9");
  }

  /** An id with a digit is like any other with one and as many words, whatever its format. */
  static String shape(String id) {
    return id.replaceAll("\\S+", "a") + DisplayText.has(id, Character::isDigit);
  }
}
