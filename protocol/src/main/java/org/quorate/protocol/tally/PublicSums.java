package org.quorate.protocol.tally;

import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.ballot.VerifiedBallot;

/**
 * What anyone can add up from the ballots. Sums over disjoint sets of ballots merge, in any order.
 * The caller adds each ballot once. Not thread-safe.
 */
public interface PublicSums {
  void add(List<VerifiedBallot> verified);

  /** Throws IllegalArgumentException if the others are of another election. */
  void merge(PublicSums other);

  long ballots();

  byte[] encode();

  /** Gives the encodings of small sums that merge into these. */
  default void encodeInPieces(Consumer<byte[]> out) {
    out.accept(encode());
  }

  /** What the openings are judged by. No ballot may be added afterwards. */
  FinalSums finish();
}
