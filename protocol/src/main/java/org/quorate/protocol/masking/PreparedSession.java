package org.quorate.protocol.masking;

import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;

/**
 * All of a sealer's arithmetic for one session that needs nothing from the voter, which is most of
 * it. It lives in memory only, and serves one session.
 */
record PreparedSession(OpenReply reply, SealerSession.BeforeCommit secrets) {
  private record Drawn(BallotShape shape, Scalar k, Scalar seed) {}

  /** Prepares sessions for one election. Thread-safe if its generator is. */
  static final class Maker {
    private final Manifest manifest;

    private final RandomGenerator random;

    Maker(Manifest manifest, RandomGenerator random) {
      this.manifest = manifest;

      this.random = random;
    }

    List<PreparedSession> make(List<BallotShape> shapes) {
      return StagedBatch.of(shapes).each(this::draw).combine(this::terms, this::prepared).values();
    }

    private Drawn draw(BallotShape shape) {
      Scalar k;
      do {
        k = Scalar.random(random);
      } while (k.isZero());
      return new Drawn(shape, k, Scalar.random(random));
    }

    /** What the sealer adds to X, Y and Z; then N, E and each B_q. */
    private void terms(Drawn drawn, Supplier<Sums.Sum> sums) {
      Generators bases = drawn.shape.generators();
      Blinding blinding = Blinding.from(manifest, drawn.shape, drawn.seed, 0);
      List<Scalar> b = blinding.b();

      // The B_q add up to the sum of b_q U_q, but for their blinding. They are added afterwards.
      sums.get().add(blinding.beta().stream().reduce(blinding.xi(), Scalar::subtract), bases.h);
      List<Scalar> minusSquares = b.stream().map(x -> x.square().negate()).toList();
      bases.digits(sums.get(), b, minusSquares).add(blinding.eta(), bases.h);
      bases.com(sums.get(), drawn.shape.pack(b), blinding.zeta());
      sums.get().add(blinding.nu(), bases.h);
      sums.get().add(drawn.k, FixedBase.BASE);
      for (int q = 0; q < bases.u.size(); q++) {
        sums.get().add(b.get(q), bases.u.get(q)).add(blinding.beta().get(q), bases.h);
      }
    }

    private PreparedSession prepared(Drawn drawn, List<Point> points) {
      List<Point> blinders = points.subList(5, points.size());
      List<Point> added =
          List.of(points.get(0).add(Point.sum(blinders)), points.get(1), points.get(2));
      return new PreparedSession(
          new OpenReply(points.get(4).encode(), blinders.stream().map(Point::encode).toList()),
          new SealerSession.BeforeCommit(drawn.k, drawn.seed, added, points.get(3)));
    }
  }
}
