package org.quorate.voter.terminal;

import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a member's device knows of her ballot. The word of one node that proves nothing is never
 * here.
 *
 * @param ballots each certified ballot of hers, by where it came from
 * @param made the finished ballot that this device has, if any
 */
record Evidence(Map<Source, Whose> ballots, @Nullable Whose made, Set<Fact> facts) {

  /** Where a certified ballot came from, the latest news first. */
  enum Source {
    BOARD,
    /** The site's finished copy of the record. */
    COPY,
    /** A receipt on this device. */
    SAVED
  }

  /** Whose answers a ballot holds. */
  enum Whose {
    /** Those that she gave in this run. */
    THESE,
    /** This device made it before. */
    EARLIER,
    OTHER
  }

  /** What is known apart from ballots. */
  enum Fact {
    /** She has chosen answers in this run. */
    ANSWERED,
    /** The site's copy has been searched. */
    SEARCHED,
    /** A certified entry revokes her code. */
    REVOKED,
    /** A certified entry closes the election. It says nothing of her. */
    ENDED,
    /** The same, with the word of f + 1 replicas that it came with no ballot of hers. */
    CLOSED,
    /** f + 1 replicas have no ballot of hers, and one shows a head of this election. */
    NO_BALLOT,
    /** f + 1 replicas have no ballot of hers, and may serve another election. */
    NO_LOG,
    /** f + 1 replicas refuse her ballot, and may serve another election. */
    INVALID,
    /** f + 1 replicas say that they have no log yet. */
    NOT_RUNNING,
    /** t authorities say that she came after the deadline. */
    LATE,
    /** A certified extension names a time that her clock has not reached. */
    EXTENDED,
    /** Her code is a spare, and a quorum of replicas have no amendment that activates it. */
    INACTIVE,
    /** The board has been asked for a while, and has given no verdict. */
    SILENT,
    /** The device could not save her ballot or her receipt. */
    UNSAVED
  }
}
