package org.quorate.protocol.escrow;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.quorate.base.ByteWriter;
import org.quorate.group.FixedBase;
import org.quorate.group.Half;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Manifest;

/**
 * A sealer's arithmetic for one ballot's escrow slots that needs nothing from a session. It fits
 * any set of absent authorities. It is secret, lives in memory only, and serves one commit.
 *
 * @param seed gives its {@link EscrowNonces}
 * @param packed a {@link Half} of its part of Z, of its part of CheckCom, of each u'_l B, and of
 *     each u'_l EK_j by authority and lane
 */
record EscrowKit(Scalar seed, byte[] packed) {
  /** Where the ciphertexts' parts begin. */
  private static final int CIPHERTEXTS = 2;

  private record Drawn(BallotShape shape, Scalar seed) {}

  static int packedBytes(BallotShape shape) {
    return (CIPHERTEXTS + (1 + shape.parameters().authorities()) * shape.lanes()) * Half.BYTES;
  }

  /** One of each shape. The generator must be secure for real use. */
  static List<EscrowKit> make(Manifest manifest, List<BallotShape> shapes, RandomGenerator random) {
    return StagedBatch.of(shapes)
        .each(shape -> new Drawn(shape, Scalar.random(random)))
        .combine((drawn, sums) -> eighths(manifest, drawn, sums), EscrowKit::pack)
        .values();
  }

  private static void eighths(Manifest manifest, Drawn drawn, Supplier<Sums.Sum> sums) {
    EscrowNonces nonces = EscrowNonces.of(manifest, drawn.shape, drawn.seed).times(Half.EIGHTH);
    nonces.addTo(drawn.shape.generators(), sums.get(), sums.get());
    for (int j = 0; j <= manifest.parameters().authorities(); j++) {
      FixedBase base = j == 0 ? FixedBase.BASE : manifest.escrowKey(j);
      nonces.ephemeral().forEach(u -> sums.get().add(u, base));
    }
  }

  private static EscrowKit pack(Drawn drawn, List<Point> eighths) {
    ByteWriter out = new ByteWriter(packedBytes(drawn.shape));
    return new EscrowKit(drawn.seed, out.raw(Half.encodeAll(eighths)).bytes());
  }

  /** As {@link EscrowNonces#addTo}. */
  void addTo(Sums.Sum z, Sums.Sum checkCom) {
    z.add(half(0));
    checkCom.add(half(1));
  }

  /** As {@link Contribution#encrypt}, for a contribution with this kit's u'. */
  void encrypt(Contribution contribution, Supplier<Sums.Sum> sums) {
    int lanes = contribution.ephemeral().size();
    for (int lane = 0; lane < lanes; lane++) {
      sums.get().add(half(CIPHERTEXTS + lane));
    }
    for (int slot = 0; slot < contribution.escrowed().size(); slot++) {
      int first = CIPHERTEXTS + contribution.roles().escrow().get(slot) * lanes;
      List<Scalar> share = contribution.escrowed().get(slot);
      for (int lane = 0; lane < lanes; lane++) {
        sums.get().add(half(first + lane)).add(share.get(lane), FixedBase.BASE);
      }
    }
  }

  private Half half(int index) {
    return Half.decode(packed, index * Half.BYTES);
  }
}
