package org.quorate.protocol.masking;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.quorate.base.ByteReader;
import org.quorate.base.ByteWriter;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.batch.StagedBatch;
import org.quorate.protocol.definition.BallotShape;
import org.quorate.protocol.definition.Generators;
import org.quorate.protocol.definition.Manifest;
import org.quorate.protocol.encoding.FieldCodec;

/**
 * All of a sealer's arithmetic for one session that needs nothing from the voter, which is most of
 * it. It lives in memory only, and serves one session.
 *
 * @param packed the sealer's own points, k, the seed, E, each B_q and each k D_j. As one array they
 *     take a third of the memory, and the collector has nothing to trace
 */
record PreparedSession(BallotShape shape, byte[] packed) {
  /** What the sealer adds to X, Y and Z, and then N. */
  private static final int OWN_POINTS = 4;

  /** A session as an open needs it. */
  record Unpacked(OpenReply reply, SealerSession.BeforeCommit secrets) {}

  private record Drawn(BallotShape shape, Scalar k, Scalar seed) {}

  private record Computed(Drawn drawn, List<Point> points) {}

  static int packedBytes(BallotShape shape) {
    int points = OWN_POINTS + 1 + shape.layout().bits() + shape.parameters().authorities();
    return points * Point.BYTES + 2 * Scalar.BYTES;
  }

  private static List<Unpacked> unpack(Manifest manifest, List<PreparedSession> sessions) {
    return StagedBatch.of(sessions)
        .each(session -> new ByteReader(session.packed))
        .decode(
            in -> in.list(OWN_POINTS, ByteReader::bytes32),
            (in, own) -> readRest(manifest, in, own))
        .values();
  }

  private static Unpacked readRest(Manifest manifest, ByteReader in, List<Point> own) {
    Scalar k = FieldCodec.scalar(in);
    Scalar seed = FieldCodec.scalar(in);
    byte[] id = in.bytes32();
    int authorities = manifest.parameters().authorities();
    List<byte[]> blinders =
        in.list(in.remaining() / Point.BYTES - authorities, ByteReader::bytes32);
    HiddenSeeds hidden = new HiddenSeeds(manifest, in.list(authorities, ByteReader::bytes32));
    return new Unpacked(
        new OpenReply(id, blinders, hidden.hashes(manifest)),
        new SealerSession.BeforeCommit(k, seed, hidden, own.subList(0, 3), own.get(3)));
  }

  /** Prepares sessions for one election. Thread-safe if its generator is. */
  static final class Maker {
    private final Manifest manifest;

    private final RandomGenerator random;

    Maker(Manifest manifest, RandomGenerator random) {
      this.manifest = manifest;

      this.random = random;
    }

    List<PreparedSession> make(List<BallotShape> shapes) {
      return StagedBatch.of(shapes)
          .each(this::draw)
          .combine(this::terms, Maker::addBlinders)
          .pooled(Computed::points, all -> List.of(Point.encodeAll(all)), Maker::pack)
          .values();
    }

    /** Returns a session of each shape, and makes those that are not in stock. */
    List<Unpacked> take(Stock<PreparedSession> stock, List<BallotShape> shapes) {
      List<Optional<PreparedSession>> found = shapes.stream().map(stock::poll).toList();
      List<BallotShape> lacking =
          IntStream.range(0, shapes.size())
              .filter(i -> found.get(i).isEmpty())
              .mapToObj(shapes::get)
              .toList();
      Iterator<PreparedSession> made = make(lacking).iterator();
      return unpack(
          manifest, found.stream().map(session -> session.orElseGet(made::next)).toList());
    }

    private Drawn draw(BallotShape shape) {
      Scalar k;
      do {
        k = Scalar.random(random);
      } while (k.isZero());
      return new Drawn(shape, k, Scalar.random(random));
    }

    /** What the sealer adds to X, Y and Z; then N, E, each B_q and each k D_j. */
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
      HiddenSeeds.terms(manifest, drawn.k, sums);
    }

    private static Computed addBlinders(Drawn drawn, List<Point> sums) {
      List<Point> points = new ArrayList<>(sums);
      int first = OWN_POINTS + 1;
      List<Point> blinders = sums.subList(first, first + drawn.shape.layout().bits());
      points.set(0, sums.getFirst().add(Point.sum(blinders)));
      return new Computed(drawn, points);
    }

    private static PreparedSession pack(Computed computed, List<byte[]> points) {
      Drawn drawn = computed.drawn;
      ByteWriter out = new ByteWriter(packedBytes(drawn.shape)).raw(points.subList(0, OWN_POINTS));
      out.raw(drawn.k.encode()).raw(drawn.seed.encode());
      return new PreparedSession(
          drawn.shape, out.raw(points.subList(OWN_POINTS, points.size())).bytes());
    }
  }
}
