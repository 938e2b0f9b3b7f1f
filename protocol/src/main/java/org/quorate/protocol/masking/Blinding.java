package org.quorate.protocol.masking;

import java.util.List;
import org.quorate.group.Scalar;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * A sealer's random choices for one session, other than k. They come from a seed at each step, so
 * that a waiting session holds 32 bytes in their place.
 *
 * @param delta coefficients 1 to t - 1 of a sharing of zero
 */
record Blinding(
    List<Scalar> b,
    List<Scalar> beta,
    List<Scalar> delta,
    Scalar tau,
    Scalar xi,
    Scalar eta,
    Scalar zeta,
    Scalar nu) {

  static Blinding from(Manifest manifest, Scalar seed) {
    BallotLayout layout = manifest.parameters().layout();
    int bits = layout.bits();
    int lists = 2 * bits + Sharing.coefficients(manifest.parameters());
    byte[] hash = Hashes.hash(Label.SEALER_SESSION.begin().raw(manifest.id()).raw(seed.encode()));
    List<Scalar> drawn = Hashes.expand(hash, lists + 5);
    return new Blinding(
        layout.complete(drawn.subList(0, bits), Scalar.ZERO),
        drawn.subList(bits, 2 * bits),
        drawn.subList(2 * bits, lists),
        drawn.get(lists),
        drawn.get(lists + 1),
        drawn.get(lists + 2),
        drawn.get(lists + 3),
        drawn.get(lists + 4));
  }
}
