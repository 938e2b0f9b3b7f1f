package org.quorate.protocol.masking;

import java.util.List;
import java.util.function.Supplier;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Sharing;

/**
 * The voter's half of the bit proof. It is secret, and serves one challenge.
 *
 * @param bits v: her answers, and then the slack and implied bits
 * @param a a nonce for each bit
 */
public record BitWitness(boolean[] bits, List<Scalar> a, Scalar xi, Scalar eta) {
  /** Adds X~ and then Y~, given the sealer's B_q. */
  public void commit(Generators bases, List<Point> blinders, Supplier<Sums.Sum> sums) {
    Sums.Sum x = sums.get().add(xi, bases.h);
    Sums.Sum y = sums.get().add(eta, bases.h);
    for (int q = 0; q < bases.k.size(); q++) {
      int bit = bits[q] ? 1 : 0;
      Scalar nonce = a.get(q);
      Point blinder = blinders.get(q);
      // K_q and B_q appear only as K_q - 2 B_q, which is one term instead of two.
      Point both = bases.k.get(q).point().subtract(blinder.add(blinder));
      x.add(Point.select(bit, Point.IDENTITY, both));
      x.add(Scalar.select(bit, nonce, nonce.negate()), bases.u.get(q));
      y.add(nonce, both).add(nonce.square().negate(), bases.u.get(q));
    }
  }

  /** f~ and z1~, with the z2~ that her version gives. */
  public Responses respond(BallotLayout layout, Scalar e, Scalar z2) {
    List<Scalar> scaled =
        Sharing.bits(bits).stream().limit(layout.sent()).map(e::multiply).toList();
    return new Responses(Sharing.plus(scaled, a), xi.multiplyAdd(e, eta), z2);
  }

  @Override
  public String toString() {
    return "BitWitness[hidden]";
  }
}
