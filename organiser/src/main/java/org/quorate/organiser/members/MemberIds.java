package org.quorate.organiser.members;

/** Compares members' ids across files that a spreadsheet may have saved. */
public final class MemberIds {
  private MemberIds() {}

  /** The same for ids that differ only in leading zeros, case or punctuation. */
  public static String likeness(String id) {
    return Repeats.idKey(id);
  }
}
