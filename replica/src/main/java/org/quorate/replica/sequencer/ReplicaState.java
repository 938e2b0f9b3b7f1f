package org.quorate.replica.sequencer;

import org.jspecify.annotations.Nullable;

/** Where a replica's sequencer stands. It is in the first of these states that applies. */
public enum ReplicaState {
  /** A restore has replaced its folder, which never votes, commits or signs again. */
  RETIRED,
  /** It was restored, and a quorum goes on without that restore. */
  RESTORED_ALONE,
  /** Its disk shows that it once held more, and peers have not yet sent that back. */
  DAMAGED,
  /** Its folder is new or a copy, so it waits to be shown the log, or that none has begun. */
  JOINING,
  /** A witness has saved a head that its log lacks, though it has caught up with a quorum. */
  BEHIND_A_WITNESS,
  /** The board has started as a whole, and too few authorities have shown their heads. */
  AWAITING_AUTHORITIES,
  /** It has not yet reached what a quorum reports afresh. */
  STARTING,
  /** It may have voted in this round before it started. */
  ABSTAINING,
  VOTING;

  /**
   * What the state follows from.
   *
   * @param caughtUp whether it has reached a quorum and its witnesses since it started. That stays
   * @param lacking the witness's head for want of which it does not go on
   * @param authoritiesAwaited 0 once it has caught up
   */
  public record Facts(
      boolean retired,
      boolean restoredAlone,
      boolean damaged,
      boolean joining,
      boolean caughtUp,
      boolean abstains,
      Witnesses.@Nullable Saved lacking,
      int authoritiesAwaited) {

    public ReplicaState state() {
      if (retired) {
        return RETIRED;
      } else if (restoredAlone) {
        return RESTORED_ALONE;
      } else if (damaged) {
        return DAMAGED;
      } else if (joining) {
        return JOINING;
      } else if (lacking != null) {
        return BEHIND_A_WITNESS;
      } else if (!caughtUp) {
        return authoritiesAwaited > 0 ? AWAITING_AUTHORITIES : STARTING;
      }
      return abstains ? ABSTAINING : VOTING;
    }

    /**
     * Whether its workers may answer members. Old history that rots while it runs does not stop
     * that, nor does the lack of a first block.
     */
    public boolean serves() {
      return caughtUp && lacking == null && !retired;
    }
  }
}
