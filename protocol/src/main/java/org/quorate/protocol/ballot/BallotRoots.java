package org.quorate.protocol.ballot;

import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.protocol.batch.Roots;
import org.quorate.protocol.encoding.Entry;

/**
 * What one verifier of a ballot can spare the next: the square roots of its points, and of its
 * signatures' nonces. They are public, are no part of the ballot, and cannot change its verdict.
 */
public record BallotRoots(Roots points, Roots nonces) {
  /** For {@link BallotVerifier} to fill in. */
  public static BallotRoots unknown() {
    return new BallotRoots(new Roots(new byte[0]), new Roots(new byte[0]));
  }

  public void write(ByteWriter out) {
    out.countedBytes(points.bytes()).countedBytes(nonces.bytes());
  }

  public static BallotRoots read(ByteReader in) {
    return new BallotRoots(
        new Roots(in.countedBytes(Entry.MAX_BYTES)), new Roots(in.countedBytes(Entry.MAX_BYTES)));
  }
}
