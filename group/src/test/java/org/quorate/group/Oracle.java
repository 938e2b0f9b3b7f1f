package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import cafe.cryptography.curve25519.CompressedRistretto;
import cafe.cryptography.curve25519.InvalidEncodingException;
import cafe.cryptography.curve25519.RistrettoElement;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Named;

/** Seeded inputs, and curve25519-elisabeth as an independent source of the right answers. */
final class Oracle {
  static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  static final BigInteger L =
      BigInteger.TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private Oracle() {}

  static List<Named<Backend<?>>> backends() {
    Group.warmUp();
    return List.of(Named.of("scalar", Backend.SCALAR), Named.of("vector", VectorBackend.INSTANCE));
  }

  static byte[] bytes(Random random, int count) {
    byte[] bytes = new byte[count];
    random.nextBytes(bytes);
    return bytes;
  }

  static byte[] littleEndian(BigInteger value, int length) {
    byte[] bytes = new byte[length];
    for (int i = 0; i < length; i++) {
      bytes[i] = value.shiftRight(8 * i).byteValue();
    }
    return bytes;
  }

  static Point point(Random random) {
    return Point.fromUniformBytes(bytes(random, 64));
  }

  /** Values at the edges of limbs, windows, the short range and the signed range. */
  static List<BigInteger> edgeScalars() {
    List<BigInteger> centres = new ArrayList<>(List.of(BigInteger.ZERO, L.shiftRight(1)));
    for (int bit : new int[] {3, 31, 52, 63, 64, 104, 127, 128, 156, 208, 251, 252}) {
      centres.add(BigInteger.TWO.pow(bit));
    }
    for (String digit : List.of("7", "8", "f", "80", "7f")) {
      centres.add(new BigInteger(digit.repeat(62 / digit.length()), 16));
    }
    List<BigInteger> values = new ArrayList<>();
    for (BigInteger centre : centres) {
      for (int offset = -1; offset <= 1; offset++) {
        values.add(centre.add(BigInteger.valueOf(offset)).mod(L));
        values.add(centre.add(BigInteger.valueOf(offset)).negate().mod(L));
      }
    }
    return values.stream().distinct().toList();
  }

  static RistrettoElement theirs(Point point) {
    try {
      return new CompressedRistretto(point.encode()).decompress();
    } catch (InvalidEncodingException e) {
      throw new AssertionError("the oracle refuses our encoding", e);
    }
  }

  static cafe.cryptography.curve25519.Scalar theirs(Scalar scalar) {
    return cafe.cryptography.curve25519.Scalar.fromCanonicalBytes(scalar.encode());
  }

  static RistrettoElement times(Scalar scalar, Point point) {
    return theirs(point).multiply(theirs(scalar));
  }

  static void assertSamePoint(RistrettoElement expected, Point actual) {
    assertArrayEquals(expected.compress().toByteArray(), actual.encode());
  }
}
