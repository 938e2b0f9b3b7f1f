package org.quorate.protocol.definition;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.quorate.base.ByteWriter;
import org.quorate.group.FixedBase;
import org.quorate.group.Point;
import org.quorate.group.Scalar;
import org.quorate.group.Sums;
import org.quorate.protocol.encoding.Hashes;
import org.quorate.protocol.encoding.Label;

/**
 * The commitment bases. Each is the hash of a fixed label to the group, so nobody knows a relation
 * between them, and no party to an election has a say in them.
 */
public final class Generators {
  private record Name(char letter, int authority, int index) {}

  /** Shared by all elections in a process, since a base's table is costly to build. */
  private static final Map<Name, FixedBase> BASES = new ConcurrentHashMap<>();

  public final FixedBase h = base('H', 0, 0);
  public final List<FixedBase> g;
  public final List<FixedBase> k;
  public final List<FixedBase> u;

  /** J, in the order of a ballot's shares: by authority, then by lane. Version 3 has none. */
  public final List<FixedBase> j;

  /** The bases of all the election's lanes and bits. */
  public Generators(Parameters parameters) {
    this(parameters.allPapers());
  }

  Generators(BallotShape shape) {
    Parameters parameters = shape.parameters();
    g = shape.ownLanes().stream().map(lane -> base('G', 0, lane.number())).toList();
    int bits = Math.min(shape.layout().bits(), BallotLayout.MAX_BITS);
    k = row('K', 0, bits);
    u = row('U', 0, bits);
    j =
        IntStream.rangeClosed(1, parameters.tables())
            .boxed()
            .flatMap(authority -> row('J', authority, parameters.lanes()).stream())
            .toList();
  }

  /** Adds Com(m; r). */
  public Sums.Sum com(Sums.Sum sum, List<Scalar> m, Scalar r) {
    return dot(sum, m, g).add(r, h);
  }

  /** Adds the vector commitment of the bit proof: sum x_q K_q + sum y_q U_q. */
  public Sums.Sum digits(Sums.Sum sum, List<Scalar> x, List<Scalar> y) {
    return dot(dot(sum, x, k), y, u);
  }

  /** Adds r H. */
  public Sums.Sum blind(Sums.Sum sum, Scalar r) {
    return sum.add(r, h);
  }

  /** Adds Bind(y; tau). */
  public Sums.Sum bind(Sums.Sum sum, List<Scalar> y, Scalar tau) {
    return dot(sum, y, j).add(tau, h);
  }

  public static Sums.Sum dot(Sums.Sum sum, List<Scalar> scalars, List<FixedBase> bases) {
    for (int i = 0; i < bases.size(); i++) {
      sum.add(scalars.get(i), bases.get(i));
    }
    return sum;
  }

  private static List<FixedBase> row(char letter, int authority, int count) {
    return IntStream.range(0, count).mapToObj(index -> base(letter, authority, index)).toList();
  }

  private static FixedBase base(char letter, int authority, int index) {
    return BASES.computeIfAbsent(
        new Name(letter, authority, index),
        _ -> {
          ByteWriter input = Label.GENERATOR.begin().u8(letter).u8(authority).u16(index);
          return FixedBase.of(Point.fromUniformBytes(Hashes.hash(input)));
        });
  }
}
