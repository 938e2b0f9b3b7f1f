package org.quorate.consensus;

import java.util.function.IntToLongFunction;

/**
 * Who leads each round, in this replica's view. The turn of a replica that is <em>passed over</em>
 * goes to a <em>stand-in</em>: the nearest one before it in the ring that is not. Views that differ
 * can cost a round, and nothing here bears on safety.
 *
 * <p>It takes more than f opinions to pass a replica over, so liars cannot do it alone. At most f
 * are passed over, so more than f honest replicas always keep their turns.
 */
final class LeaderRing {
  private final Membership members;

  /** Bit r - 1 stands for replica r, as in {@link Status#slowLeaders}. */
  private long passedOver;

  LeaderRing(Membership members) {
    this.members = members;
  }

  /** Takes whom each replica finds slow, and passes over those with the most such opinions. */
  void update(IntToLongFunction opinionOf) {
    int[] opinions = new int[members.size()];
    for (int replica = 1; replica <= members.size(); replica++) {
      long slow = opinionOf.applyAsLong(replica);
      for (int bit = 0; slow != 0 && bit < opinions.length; bit++) {
        opinions[bit] += (int) (slow >> bit & 1);
      }
    }
    passedOver = 0;
    for (int place = 0; place < members.faults(); place++) {
      int most = 0;
      for (int bit = 1; bit < opinions.length; bit++) {
        most = opinions[bit] > opinions[most] ? bit : most;
      }
      passedOver |= opinions[most] > members.faults() ? 1L << most : 0;
      opinions[most] = 0;
    }
  }

  int leader(long round) {
    long turn = round;
    while ((passedOver >> (members.leader(turn) - 1) & 1) != 0) {
      turn--;
    }
    return members.leader(turn);
  }

  /** Tells whether the replica leads the round in any view. */
  boolean mayLead(int replica, long round) {
    return Math.floorMod(members.leader(round) - replica, members.size()) <= members.faults();
  }
}
