package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.group.Oracle.assertSamePoint;

import cafe.cryptography.curve25519.RistrettoElement;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** {@link Sums} and {@link MultiScalar}, on each back end. */
@ParameterizedClass
@MethodSource("org.quorate.group.Oracle#backends")
class CombinationTest {
  private final Random random = new Random(3);
  private final List<BigInteger> edges = Oracle.edgeScalars();
  private final Backend<?> backend;

  CombinationTest(Backend<?> backend) {
    this.backend = backend;
  }

  private Scalar scalar() {
    return switch (random.nextInt(4)) {
      case 0 -> Scalar.of(edges.get(random.nextInt(edges.size())));
      case 1 -> shortScalar();
      default -> Scalar.random(random);
    };
  }

  private Scalar shortScalar() {
    return Scalar.of(new BigInteger(128, random)).subtract(Scalar.powerOfTwo(127));
  }

  @Test
  void edgeScalarsWithATableAndWithout() {
    Point point = Oracle.point(random);
    FixedBase reused = FixedBase.of(point);
    for (BigInteger edge : edges) {
      Scalar scalar = Scalar.of(edge);
      Sums sums = new Sums();
      sums.next().add(scalar, point);
      sums.next().add(scalar, reused);
      RistrettoElement expected = Oracle.times(scalar, point);
      for (Point[] results : bothWays(sums)) {
        for (Point result : results) {
          assertSamePoint(expected, result);
        }
      }
    }
  }

  @Test
  void sumsOfEveryShapeMatchTheOracle() {
    List<FixedBase> bases = new ArrayList<>(List.of(FixedBase.of(Point.IDENTITY)));
    for (int i = 0; i < 5; i++) {
      bases.add(FixedBase.of(Oracle.point(random)));
    }
    for (int count : new int[] {0, 1, 1, 1, 2, 2, 2, 3, 4, 7, 8, 9, 17, 33}) {
      Sums sums = new Sums();
      List<RistrettoElement> expected = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        expected.add(fill(sums.next(), bases));
      }
      for (Point[] results : bothWays(sums)) {
        assertEquals(count, results.length);
        for (int i = 0; i < count; i++) {
          assertSamePoint(expected.get(i), results[i]);
        }
      }
    }
  }

  @Test
  void sumsOverTheSameBasesMatchTheOracleHoweverTheyAreMixed() {
    List<FixedBase> bases =
        Stream.generate(() -> FixedBase.of(Oracle.point(random))).limit(4).toList();
    Sums sums = new Sums();
    List<RistrettoElement> expected = new ArrayList<>();
    for (int i = 0; i < 70; i++) {
      Sums.Sum sum = sums.next();
      RistrettoElement total = RistrettoElement.IDENTITY;
      for (FixedBase base : bases.subList(random.nextInt(2), 2 + 2 * random.nextInt(2))) {
        Scalar scalar = scalar();
        sum.add(scalar, base);
        total = total.add(Oracle.times(scalar, base.point()));
      }
      expected.add(total);
    }
    for (Point[] results : bothWays(sums)) {
      for (int i = 0; i < expected.size(); i++) {
        assertSamePoint(expected.get(i), results[i]);
      }
    }
  }

  /** They share an inversion, which an identity among them must not spoil. */
  @Test
  void doublesAreEncodedWhateverTheirCoordinatesAndNeighbours() {
    for (int count : new int[] {1, 2, 9, 31, 33, 130, 300}) {
      List<Point> halves = new ArrayList<>();
      for (int i = 0; i < count; i++) {
        // Decoding gives other coordinates for the same element, so this has all four identities.
        Point point = Oracle.point(random).add(Oracle.point(random));
        Point identity = point.subtract(Point.decode(point.encode()));
        halves.add(random.nextInt(3) == 0 ? identity : point);
      }
      List<Point> doubles = backend.scratch().doubles.of(halves);
      assertEquals(count, doubles.size());
      for (int i = 0; i < count; i++) {
        RistrettoElement expected = Oracle.times(Scalar.of(2), halves.get(i));
        assertSamePoint(expected, doubles.get(i));
        assertSamePoint(expected, new Point(doubles.get(i).coordinates));
      }
    }
  }

  private List<Point[]> bothWays(Sums sums) {
    return List.of(sums.evaluate(backend, false), sums.evaluateAndEncode(backend));
  }

  private RistrettoElement fill(Sums.Sum sum, List<FixedBase> bases) {
    RistrettoElement expected = RistrettoElement.IDENTITY;
    for (int terms = random.nextInt(random.nextBoolean() ? 5 : 50); terms > 0; terms--) {
      Scalar scalar = scalar();
      FixedBase base = bases.get(random.nextInt(bases.size()));
      switch (random.nextInt(5)) {
        case 0, 1 -> sum.add(scalar, base);
        case 2, 3 -> sum.add(scalar, base.point());
        default -> {
          scalar = Scalar.ONE.negate();
          sum.subtract(base.point());
        }
      }
      expected = expected.add(Oracle.times(scalar, base.point()));
    }
    return expected;
  }

  @Test
  void multiScalarOfEverySizeMatchesKnownLogarithms() {
    Scalar[] logarithms = new Scalar[200];
    Point[] points = new Point[logarithms.length];
    for (int i = 0; i < points.length; i++) {
      logarithms[i] = scalar();
      Point point = FixedBase.BASE.multiply(logarithms[i]);
      points[i] = i % 2 == 0 ? point : Point.decode(point.encode());
    }
    int[] sizes = {0, 1, 2, 3, 9, 24, 25, 32, 33, 49, 70, 210, 1260, 2 * Pippenger.MAX_TERMS + 1};
    for (int size : sizes) {
      for (int mix = 0; mix < 3; mix++) {
        MultiScalar sum = new MultiScalar();
        Scalar total = Scalar.ZERO;
        Scalar repeated = scalar();
        for (int i = 0; i < size; i++) {
          Scalar scalar = mix == 0 ? scalar() : mix == 1 ? shortScalar() : repeated;
          int pick = random.nextInt(points.length);
          sum.add(scalar, points[pick]);
          total = scalar.multiplyAdd(logarithms[pick], total);
        }
        assertSamePoint(Oracle.times(total, Point.BASE), sum.evaluate(backend));
        sum.add(Scalar.ONE.subtract(total), FixedBase.BASE).add(Scalar.of(-1), FixedBase.BASE);
        assertTrue(sum.evaluate(backend).isIdentity());
      }
    }
  }
}
