package org.quorate.consensus;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What consensus orders blocks for. It is called only from inside {@link Simplex}. */
public interface Application {
  /** Tells whether anything waits to be ordered. With no work, no round starts. */
  boolean hasWork();

  /** While this holds, the replica's reports count towards no peer's readiness. */
  boolean isJoining();

  /** The round of the latest restore, or 0. A peer that is short of it is on another board. */
  long restoredRound();

  /**
   * The last condition on beginning to vote. It is asked only once all the others hold.
   *
   * @param vouched whether it has caught up with f + 1 peers that vote, so with an honest one
   */
  boolean mayGoOn(boolean vouched);

  /** Returns a payload to follow the given uncommitted blocks; no bytes if there is nothing new. */
  byte[] propose(List<Block> uncommitted);

  /** Tells whether to vote for a block. For progress, a quorum must give the same answer. */
  boolean accepts(Block block);

  /** Shows the next round's proposal once, so that it can be checked while the votes travel. */
  default void foresee(Block block) {}

  /** Takes the next committed blocks, with the finalization of the last. */
  void commit(History history);

  /** Returns what {@link #commit} was given, from the first that goes past the round. */
  Iterator<History> committedAfter(long round);

  /** A certified block that no peer may have whole, once it has been pieced together. */
  default @Nullable Block mended(BlockId absent) {
    return null;
  }
}
