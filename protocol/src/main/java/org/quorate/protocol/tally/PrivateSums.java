package org.quorate.protocol.tally;

import java.util.List;
import java.util.function.Consumer;
import org.quorate.protocol.ballot.VerifiedBallot;

/**
 * One authority's sums of its own masks. They are secret, and it may open for one set of ballots
 * only: two openings that differ by a ballot reveal its share of that ballot. Sums over disjoint
 * sets merge, in any order. Not thread-safe.
 */
public interface PrivateSums {
  /** Derives the authority's mask in each ballot again, and adds it. */
  void add(List<VerifiedBallot> verified);

  /** Throws IllegalArgumentException if the others are of another election or authority. */
  void merge(PrivateSums other);

  /** Returns the sums in the clear, for a file that only the authority can read. */
  byte[] encode();

  /** Gives the encodings of small sums that merge into these. */
  default void encodeInPieces(Consumer<byte[]> out) {
    out.accept(encode());
  }

  /** Whether these are the masks to which the public sums commit. */
  boolean opens(PublicSums sums);

  /**
   * Returns the opening of each part, having checked it. The caller decides when they may be
   * published.
   *
   * @throws IllegalStateException unless these sums {@link #opens open} the public ones
   */
  List<Opening> open(PublicSums sums, long closeSize, byte[] closeRoot);

  /** What {@link #open} throws. */
  static IllegalStateException mismatch(int authority) {
    return new IllegalStateException(
        "authority " + authority + "'s sums do not open the log's commitments: replay the log");
  }
}
