package org.quorate.group;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/**
 * Checks one key's Ed25519 signatures strictly: S is canonical, and R is the very encoding of [S]B
 * - [k]A, with no cofactor. Go, OpenSSL and the JDK check the same, and laxer verifiers accept all
 * that this does. The key gets a table, so keep the object. Thread-safe.
 */
public final class Ed25519Verifier {
  private static final BigInteger P = BigInteger.TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger D =
      BigInteger.valueOf(-121_665).multiply(BigInteger.valueOf(121_666).modInverse(P)).mod(P);
  private static final BigInteger ROOT_OF_MINUS_ONE = BigInteger.TWO.modPow(P.shiftRight(2), P);

  /** Not {@link FixedBase#BASE}, whose coordinates may differ from B's by a point of order 4. */
  private static final FixedBase B =
      FixedBase.of(decode(HexFormat.of().parseHex("58" + "66".repeat(31))));

  private final byte[] encoded;
  private final FixedBase minusKey;

  /** Takes a key that the caller has found to be canonical and of prime order. */
  public Ed25519Verifier(byte[] key) {
    Lengths.exactly("an Ed25519 key", key, Point.BYTES);
    encoded = key.clone();
    minusKey = FixedBase.of(decode(encoded).negate());
  }

  /** A signature to check under the key of {@code verifier}. */
  public record SignedBytes(Ed25519Verifier verifier, byte[] message, byte[] signature) {}

  public boolean accepts(byte[] message, byte[] signature) {
    return acceptAll(List.of(new SignedBytes(this, message, signature)))[0];
  }

  /** Checks each exactly as if it were alone. They share only vector lanes and one inversion. */
  public static boolean[] acceptAll(List<SignedBytes> all) {
    Sums sums = new Sums();
    List<Integer> wellFormed = new ArrayList<>(all.size());
    for (int i = 0; i < all.size(); i++) {
      SignedBytes one = all.get(i);
      if (one.verifier.addCommitment(sums, one.message, one.signature)) {
        wellFormed.add(i);
      }
    }
    boolean[] valid = new boolean[all.size()];
    if (wellFormed.isEmpty()) {
      return valid;
    }
    List<Extended<long[]>> points = Arrays.stream(sums.evaluate()).map(Point::unpack).toList();
    Extended.makeAffine(Backend.SCALAR, points);
    for (int i = 0; i < points.size(); i++) {
      byte[] signature = all.get(wellFormed.get(i)).signature;
      valid[wellFormed.get(i)] =
          Arrays.equals(encode(points.get(i)), 0, Point.BYTES, signature, 0, Point.BYTES);
    }
    return valid;
  }

  /** Adds the sum that R must be, unless the signature is malformed. */
  private boolean addCommitment(Sums sums, byte[] message, byte[] signature) {
    Scalar s =
        signature.length == Point.BYTES + Scalar.BYTES
            ? Scalar.decodeOrNull(signature, Point.BYTES)
            : null;
    if (s == null) {
      return false;
    }
    MessageDigest hash = Schnorr.sha512();
    hash.update(signature, 0, Point.BYTES);
    hash.update(encoded);
    sums.next().add(s, B).add(Scalar.reduceWide(hash.digest(message)), minusKey);
    return true;
  }

  /** RFC 8032, section 5.1.2. */
  private static byte[] encode(Extended<long[]> affine) {
    long[] coordinates = affine.get(0);
    byte[] y = canonical(coordinates, Extended.Y);
    y[Point.BYTES - 1] |= (byte) (canonical(coordinates, Extended.X)[0] << 7);
    return y;
  }

  private static byte[] canonical(long[] coordinates, int offset) {
    long[] limbs = Arrays.copyOfRange(coordinates, offset, offset + Limbs.COUNT);
    Limbs.normalise(limbs);
    return Limbs.encode(limbs);
  }

  /** RFC 8032, section 5.1.3. It runs once for a key, so it need not be quick. */
  private static Point decode(byte[] bytes) {
    byte[] bigEndian = new byte[Point.BYTES];
    for (int i = 0; i < Point.BYTES; i++) {
      bigEndian[i] = bytes[Point.BYTES - 1 - i];
    }
    BigInteger whole = new BigInteger(1, bigEndian);
    BigInteger y = whole.clearBit(255);
    BigInteger ySquared = y.multiply(y);
    BigInteger xSquared =
        ySquared
            .subtract(BigInteger.ONE)
            .multiply(D.multiply(ySquared).add(BigInteger.ONE).modInverse(P))
            .mod(P);
    BigInteger x = xSquared.modPow(P.shiftRight(3).add(BigInteger.ONE), P);
    if (!x.multiply(x).mod(P).equals(xSquared)) {
      x = x.multiply(ROOT_OF_MINUS_ONE).mod(P);
    }
    if (x.testBit(0) != whole.testBit(255)) {
      x = P.subtract(x);
    }
    long[] coordinates = new long[Extended.LENGTH];
    List<BigInteger> values = List.of(x, y, BigInteger.ONE, x.multiply(y).mod(P));
    for (int i = 0; i < values.size(); i++) {
      System.arraycopy(Limbs.of(values.get(i)), 0, coordinates, i * Limbs.COUNT, Limbs.COUNT);
    }
    return new Point(coordinates);
  }
}
