package org.quorate.protocol.masking;

import java.util.List;
import org.quorate.group.Scalar;
import org.quorate.protocol.ballot.Responses;
import org.quorate.protocol.definition.BallotLayout;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.definition.Sharing;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * A sealer's random choices for one session, other than k. They come from a seed at each step, so
 * that a waiting session holds 32 bytes in their place.
 *
 * @param more what the version needs besides
 */
public record Blinding(
    List<Scalar> b,
    List<Scalar> beta,
    Scalar xi,
    Scalar eta,
    Scalar zeta,
    Scalar nu,
    List<Scalar> more) {
  /** Asking for more changes none of the others. */
  public static Blinding from(Manifest manifest, BallotShape shape, Scalar seed, int more) {
    BallotLayout layout = shape.layout();
    int bits = layout.bits();
    List<Scalar> drawn = Hashes.expand(hash(manifest, seed), common(shape) + more);
    return new Blinding(
        layout.complete(drawn.subList(0, bits), Scalar.ZERO),
        drawn.subList(bits, 2 * bits),
        drawn.get(2 * bits),
        drawn.get(2 * bits + 1),
        drawn.get(2 * bits + 2),
        drawn.get(2 * bits + 3),
        drawn.subList(common(shape), drawn.size()));
  }

  /** Only the {@link #more} of {@link #from}. */
  public static List<Scalar> moreFrom(Manifest manifest, BallotShape shape, Scalar seed, int more) {
    return Hashes.expand(hash(manifest, seed), common(shape), more);
  }

  private static int common(BallotShape shape) {
    return 2 * shape.layout().bits() + 4;
  }

  private static byte[] hash(Manifest manifest, Scalar seed) {
    return Hashes.hash(Label.SEALER_SESSION.begin().raw(manifest.id()).raw(seed.encode()));
  }

  /**
   * f, z1 and z2, from hers.
   *
   * @param hiddenBlinding the sum of w_j sigma_j
   */
  public Responses complete(BallotShape shape, Responses hers, Scalar e, Scalar hiddenBlinding) {
    Scalar cross = Scalar.ZERO;
    List<Scalar> f = hers.allF(shape, e);
    for (int q = 0; q < f.size(); q++) {
      cross = f.get(q).multiplyAdd(beta.get(q), cross);
    }
    return new Responses(
        Sharing.plus(hers.f(), b),
        hers.z1().add(xi.multiplyAdd(e, eta)).subtract(cross.add(cross)),
        hers.z2().add(zeta).subtract(e.multiply(hiddenBlinding)));
  }
}
