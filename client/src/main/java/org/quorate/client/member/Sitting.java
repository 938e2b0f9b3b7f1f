package org.quorate.client.member;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A member's place at one sealer, with her session there. */
final class Sitting extends Place {
  /** What she has from this sealer so far. */
  enum Stage {
    NOTHING,
    GREETING,
    SOME_MASKS,
    ALL_MASKS,
    COMMIT,
    SEAL
  }

  /** How many servers she knew that authority to have when she chose this one. */
  final int among;

  Stage stage = Stage.NOTHING;
  Absences absences;

  /** Her number for the session, or 0 before she opens one. */
  int session;

  /** The authorities whose masks the session still lacks. */
  final Set<Integer> lacking = new HashSet<>();

  /** Those that she has asked to fetch them. */
  final Set<Integer> askedToHelp = new HashSet<>();

  /** Those that the sealer has fixed for it to go without. */
  Set<Integer> standby = Set.of();

  boolean @Nullable [] committed;

  /** Her ballot, once the stage is SEAL. It leaves the errand only when she presses Cast. */
  byte[] ballot = {};

  Sitting(Peer peer, int among, Absences absences) {
    super(peer);
    this.among = among;
    this.absences = absences;
  }
}
