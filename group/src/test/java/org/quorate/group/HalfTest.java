package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.quorate.base.Malformed;

class HalfTest {
  private static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger ORDER =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));
  private static final BigInteger D =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(P)).mod(P);

  private final Random random = new Random(1);

  /** Another half would show the lowest bits of her secret scalars. */
  @Test
  void anElementHasOneEncodingHoweverItWasComputed() {
    Point eighth = FixedBase.BASE.multiply(Scalar.random(random));
    byte[] expected = encode(eighth);
    assertEquals(eighth.multiply(Scalar.of(8)), Half.decode(expected).twice());
    for (Point small : ofSmallOrder()) {
      assertArrayEquals(expected, encode(eighth.add(small).add(small)));
    }
  }

  @Test
  void aPartOfSmallOrderChangesNoSum() {
    for (Point small : ofSmallOrder()) {
      for (Scalar hers : List.of(Scalar.random(random), Scalar.ZERO)) {
        Point half = Half.decode(encode(FixedBase.BASE.multiply(hers.multiply(Half.EIGHTH)))).point;
        long[] affine = Point.affineCoordinates(new Point[] {half.add(small)})[0];
        Half spoiled = Half.decode(bytes(at(affine, Extended.X), at(affine, Extended.Y)));
        for (Scalar own : List.of(Scalar.random(random), hers.negate())) {
          Sums sums = new Sums();
          sums.next().add(spoiled).add(own, FixedBase.BASE);
          sums.next().add(spoiled).add(FixedBase.BASE.multiply(own));
          byte[] expected = FixedBase.BASE.multiply(own.add(hers)).encode();
          for (Point[] results : List.of(sums.evaluateAndEncode(), sums.evaluate())) {
            assertArrayEquals(expected, results[0].encode());
            assertArrayEquals(expected, results[1].encode());
          }
        }
      }
    }
  }

  @Test
  void onlyReducedCoordinatesOnTheCurveDecode() {
    byte[] good = encode(Point.BASE);
    for (int bit = 0; bit < 8 * Half.BYTES; bit++) {
      byte[] bad = good.clone();
      bad[bit / 8] ^= (byte) (1 << bit % 8);
      assertThrows(Malformed.class, () -> Half.decode(bad));
    }
    assertTrue(
        Half.decode(bytes(Limbs.of(BigInteger.ZERO), Limbs.of(BigInteger.ONE)))
            .twice()
            .isIdentity());
    assertThrows(Malformed.class, () -> Half.decode(bytes(Limbs.of(P), Limbs.of(BigInteger.ONE))));
    assertThrows(Malformed.class, () -> Half.decode(new byte[Half.BYTES]));
    assertThrows(Malformed.class, () -> Half.decode(Arrays.copyOf(good, Half.BYTES - 1)));
  }

  /** All eight points whose order divides 8. */
  private static List<Point> ofSmallOrder() {
    for (BigInteger y = BigInteger.TWO; ; y = y.add(BigInteger.ONE)) {
      BigInteger below = D.multiply(y.pow(2)).add(BigInteger.ONE);
      BigInteger square = y.pow(2).subtract(BigInteger.ONE).multiply(below.modInverse(P)).mod(P);
      BigInteger x = square.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
      if (!x.pow(2).mod(P).equals(square)) {
        continue;
      }
      Point any = Half.decode(bytes(Limbs.of(x), Limbs.of(y))).point;
      Point small = Point.IDENTITY;
      for (int bit = ORDER.bitLength() - 1; bit >= 0; bit--) {
        small = ORDER.testBit(bit) ? small.add(small).add(any) : small.add(small);
      }
      if (!small.isIdentity()) {
        List<Point> all = new ArrayList<>(List.of(small));
        while (all.size() < 8) {
          all.add(all.getLast().add(small));
        }
        return all;
      }
    }
  }

  private static byte[] encode(Point eighth) {
    return Half.encodeAll(List.of(eighth)).getFirst();
  }

  private static long[] at(long[] coordinates, int from) {
    long[] limbs = Arrays.copyOfRange(coordinates, from, from + Limbs.COUNT);
    Limbs.normalise(limbs);
    return limbs;
  }

  private static byte[] bytes(long[] x, long[] y) {
    byte[] bytes = Arrays.copyOf(Limbs.encode(x), Half.BYTES);
    System.arraycopy(Limbs.encode(y), 0, bytes, Point.BYTES, Point.BYTES);
    return bytes;
  }
}
