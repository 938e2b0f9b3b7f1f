package org.quorate.protocol.escrow;

import java.util.List;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.masking.Blinding;

/**
 * What a sealer draws for one ballot's escrow slots. It is secret.
 *
 * @param ephemeral u'_l
 * @param nonce o' and omega'
 * @param check nu4 and nu3
 */
record EscrowNonces(List<Scalar> ephemeral, LinkScalars nonce, LinkScalars check) {
  /** For a ballot with no escrow slot. */
  static final EscrowNonces NONE = new EscrowNonces(List.of(), LinkScalars.NONE, LinkScalars.NONE);

  /** The seed is a kit's, or the session's own. */
  static EscrowNonces of(Manifest manifest, BallotShape shape, Scalar seed) {
    int lanes = shape.lanes();
    List<Scalar> more = Blinding.moreFrom(manifest, shape, seed, 3 * lanes + 2);
    return new EscrowNonces(
        Lanes.run(more, 0, lanes),
        new LinkScalars(Lanes.run(more, 1, lanes), more.get(3 * lanes)),
        new LinkScalars(Lanes.run(more, 2, lanes), more.get(3 * lanes + 1)));
  }

  EscrowNonces times(Scalar factor) {
    return new EscrowNonces(
        Lanes.times(factor, ephemeral), times(factor, nonce), times(factor, check));
  }

  private static LinkScalars times(Scalar factor, LinkScalars scalars) {
    return new LinkScalars(Lanes.times(factor, scalars.list()), factor.multiply(scalars.single()));
  }

  /** Adds their terms of Z and of CheckCom. */
  void addTo(Generators bases, Sums.Sum z, Sums.Sum checkCom) {
    Generators.dot(z, Lanes.times(Scalar.ONE.negate(), nonce.list()), bases.g);
    Generators.dot(checkCom, check.list(), bases.g);
  }
}
