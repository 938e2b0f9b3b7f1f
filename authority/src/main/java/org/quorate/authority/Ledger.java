package org.quorate.authority;

import java.util.BitSet;

/** The count of a prefix of the log, and who has voted in it: one bit a member. */
record Ledger(Count count, BitSet voted) {
  static Ledger empty(Authority self) {
    return new Ledger(Count.empty(self, 0), new BitSet());
  }

  /** How many entries have been counted. */
  long size() {
    return count.to();
  }

  /**
   * Adds the next range.
   *
   * @throws Halt if a member appears twice; the ledger must then be neither saved nor opened
   */
  void append(Count.Segment segment) {
    for (int member : segment.members()) {
      if (voted.get(member)) {
        throw new Halt("member " + member + " has two ballots before " + segment.count().to());
      }
      voted.set(member);
    }
    count.append(segment.count());
  }
}
