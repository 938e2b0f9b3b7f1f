package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.group.Oracle.assertSamePoint;
import static org.quorate.group.Oracle.theirs;

import cafe.cryptography.curve25519.CompressedRistretto;
import cafe.cryptography.curve25519.Constants;
import cafe.cryptography.curve25519.InvalidEncodingException;
import cafe.cryptography.curve25519.RistrettoElement;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PointTest {
  private final Random random = new Random(2);

  @Test
  void constantsMatchTheOracle() {
    assertSamePoint(Constants.RISTRETTO_GENERATOR, Point.BASE);
    assertSamePoint(RistrettoElement.IDENTITY, Point.IDENTITY);
  }

  @Test
  void hashToGroupMatchesTheOracle() {
    List<byte[]> inputs = new ArrayList<>();
    for (BigInteger half :
        List.of(BigInteger.ZERO, BigInteger.ONE, Oracle.P, BigInteger.ONE.negate())) {
      inputs.add(Oracle.littleEndian(half, 64));
    }
    for (int i = 0; i < 300; i++) {
      inputs.add(Oracle.bytes(random, 64));
    }
    for (byte[] input : inputs) {
      assertSamePoint(RistrettoElement.fromUniformBytes(input), Point.fromUniformBytes(input));
    }
  }

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  void acceptsExactlyWhatTheOracleAccepts(Backend<?> backend) {
    List<byte[]> inputs = new ArrayList<>();
    for (int small = -40; small < 40; small++) {
      BigInteger offset = BigInteger.valueOf(small);
      inputs.add(Oracle.littleEndian(offset, 32));
      inputs.add(Oracle.littleEndian(Oracle.P.add(offset), 32));
    }
    // The square roots of -1 make u2 zero.
    BigInteger root = BigInteger.TWO.modPow(Oracle.P.shiftRight(2), Oracle.P);
    inputs.add(Oracle.littleEndian(root, 32));
    inputs.add(Oracle.littleEndian(Oracle.P.subtract(root), 32));
    for (int i = 0; i < 1001; i++) {
      inputs.add(i % 4 == 0 ? Oracle.point(random).encode() : Oracle.bytes(random, 32));
    }
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    inputs.forEach(packed::writeBytes);

    assertDecoded(inputs, backend.scratch().codec.decode(packed.toByteArray()));
    byte[] roots = Oracle.bytes(random, packed.size());
    for (int pass = 0; pass < 2; pass++) {
      assertDecoded(inputs, backend.scratch().codec.decode(packed.toByteArray(), roots));
    }
    // Alone, an encoding that has a root but fails a later check is decoded from the given root.
    for (int i = 0; i < inputs.size(); i++) {
      byte[] own = Arrays.copyOfRange(roots, 32 * i, 32 * i + 32);
      assertDecoded(inputs.subList(i, i + 1), backend.scratch().codec.decode(inputs.get(i), own));
    }
  }

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  void eitherTrueRootIsTakenAndAnyOtherIsReplaced(Backend<?> backend) {
    List<byte[]> inputs = Stream.generate(() -> Oracle.point(random).encode()).limit(37).toList();
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    inputs.forEach(all::writeBytes);
    byte[] packed = all.toByteArray();
    byte[] roots = new byte[packed.length];
    assertDecoded(inputs, backend.scratch().codec.decode(packed, roots));
    BigInteger i = BigInteger.TWO.modPow(Oracle.P.shiftRight(2), Oracle.P);
    for (int at = 0; at < packed.length; at += 32) {
      byte[] bigEndian = new byte[32];
      for (int b = 0; b < 32; b++) {
        bigEndian[b] = roots[at + 31 - b];
      }
      for (BigInteger factor : List.of(BigInteger.ONE.negate(), i, BigInteger.ZERO)) {
        BigInteger root = new BigInteger(1, bigEndian).multiply(factor).mod(Oracle.P);
        byte[] given = roots.clone();
        System.arraycopy(Oracle.littleEndian(root, 32), 0, given, at, 32);
        byte[] expected = factor.signum() < 0 ? given.clone() : roots;
        assertDecoded(inputs, backend.scratch().codec.decode(packed, given));
        assertArrayEquals(expected, given);
      }
    }
  }

  private static void assertDecoded(List<byte[]> inputs, Point[] points) {
    for (int i = 0; i < points.length; i++) {
      RistrettoElement expected = decodedByOracle(inputs.get(i));
      if (expected == null) {
        assertNull(points[i]);
      } else {
        assertArrayEquals(inputs.get(i), points[i].encode());
        assertSamePoint(expected.add(Constants.RISTRETTO_GENERATOR), points[i].add(Point.BASE));
      }
    }
  }

  private static RistrettoElement decodedByOracle(byte[] bytes) {
    try {
      return new CompressedRistretto(bytes).decompress();
    } catch (InvalidEncodingException refused) {
      return null;
    }
  }

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  void batchEncodingMatchesTheOracle(Backend<?> backend) {
    List<Point> points = new ArrayList<>();
    List<RistrettoElement> expected = new ArrayList<>();
    for (int i = 0; i < 101; i++) {
      byte[] input = Oracle.bytes(random, 64);
      Point point = Point.fromUniformBytes(input);
      points.add(point.negate());
      expected.add(RistrettoElement.fromUniformBytes(input).negate());
      // Decoding may pick another of the four curve points, so this is any form of the identity.
      points.add(point.subtract(Point.decode(point.encode())));
      expected.add(RistrettoElement.IDENTITY);
    }
    byte[][] encodings = backend.scratch().codec.encode(points);
    for (int i = 0; i < points.size(); i++) {
      assertArrayEquals(expected.get(i).compress().toByteArray(), encodings[i]);
      assertEquals(i % 2 == 1, points.get(i).isIdentity());
    }
  }

  @Test
  void groupLawMatchesTheOracle() {
    for (int i = 0; i < 50; i++) {
      Point p = Oracle.point(random);
      Point q = Oracle.point(random);
      assertSamePoint(theirs(p).add(theirs(q)), p.add(q));
      assertSamePoint(theirs(p).subtract(theirs(q)), p.subtract(q));
      assertSamePoint(theirs(p).dbl().add(theirs(q)), Point.sum(List.of(p, p, q)));
      assertEquals(p, Point.decode(p.encode()));
      assertEquals(p.hashCode(), p.add(q).subtract(q).hashCode());
      assertNotEquals(p, q);
      assertNotEquals(p, p.negate());
      assertEquals(p, Point.select(0, p, q));
      assertEquals(q, Point.select(1, p, q));
    }
    assertTrue(Point.sum(List.of()).isIdentity());
  }

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  void aSumInLanesMatchesTheOracle(Backend<?> backend) {
    List<Point> points = new ArrayList<>();
    RistrettoElement expected = RistrettoElement.IDENTITY;
    while (points.size() < 35) {
      points.add(Oracle.point(random));
      expected = expected.add(theirs(points.getLast()));
      assertSamePoint(expected, Point.sum(Point.laneSums(backend, points)));
      assertSamePoint(expected, Point.sum(points));
    }
  }

  @Test
  void wrongLengthsAreRefused() {
    assertThrows(IllegalArgumentException.class, () -> Point.decode(new byte[31]));
    assertThrows(IllegalArgumentException.class, () -> Point.decode(new byte[40], 9));
    assertThrows(IllegalArgumentException.class, () -> Point.decodeAll(new byte[33]));
    assertThrows(IllegalArgumentException.class, () -> Point.fromUniformBytes(new byte[32]));
    assertArrayEquals(
        new Point[] {null, Point.BASE}, Point.decodeAll(List.of(new byte[0], Point.BASE.encode())));
  }

  @Test
  void callersCannotChangeARememberedEncoding() {
    byte[] bytes = Point.BASE.encode();
    Point point = Point.decode(bytes);
    bytes[0] ^= 2;
    point.encode()[1] ^= 1;
    Point.encodeAll(point)[0][2] ^= 1;
    assertSamePoint(Constants.RISTRETTO_GENERATOR, point);
    assertFalse(point.isIdentity());
  }
}
