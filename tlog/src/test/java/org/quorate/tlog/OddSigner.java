package org.quorate.tlog;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.TWO;
import static java.math.BigInteger.ZERO;

import java.math.BigInteger;
import java.util.HexFormat;
import org.bouncycastle.jcajce.provider.digest.SHA512;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;

/** Makes the Ed25519 signatures on which verifiers differ, by schoolbook arithmetic. */
final class OddSigner {
  static final BigInteger ORDER =
      TWO.pow(252).add(new BigInteger("27742317777372353535851937790883648493"));

  private static final BigInteger P = TWO.pow(255).subtract(BigInteger.valueOf(19));
  private static final BigInteger D =
      BigInteger.valueOf(-121_665).multiply(BigInteger.valueOf(121_666).modInverse(P)).mod(P);

  private record Affine(BigInteger x, BigInteger y) {
    static Affine withY(String littleEndianHex) {
      BigInteger y = number(HexFormat.of().parseHex(littleEndianHex));
      BigInteger square =
          y.pow(2).subtract(ONE).multiply(D.multiply(y.pow(2)).add(ONE).modInverse(P)).mod(P);
      BigInteger x = square.modPow(P.add(BigInteger.valueOf(3)).shiftRight(3), P);
      if (!x.modPow(TWO, P).equals(square)) {
        x = x.multiply(TWO.modPow(P.shiftRight(2), P)).mod(P);
      }
      return new Affine(x.testBit(0) ? P.subtract(x) : x, y);
    }

    Affine plus(Affine q) {
      BigInteger t = D.multiply(x).multiply(q.x).multiply(y).multiply(q.y).mod(P);
      return new Affine(
          x.multiply(q.y).add(y.multiply(q.x)).multiply(ONE.add(t).modInverse(P)).mod(P),
          y.multiply(q.y).add(x.multiply(q.x)).multiply(ONE.subtract(t).modInverse(P)).mod(P));
    }

    Affine times(int count) {
      Affine sum = new Affine(ZERO, ONE);
      for (int i = 0; i < count; i++) {
        sum = sum.plus(this);
      }
      return sum;
    }
  }

  private static final Affine BASE = Affine.withY("58" + "66".repeat(31));
  private static final Affine ORDER_EIGHT =
      Affine.withY("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05");

  private OddSigner() {}

  /** Signs with R = nonce B + torsion T, where T has order 8. */
  static byte[] sign(Ed25519SecretKey key, byte[] message, int nonce, int torsion) {
    Affine r = BASE.times(nonce).plus(ORDER_EIGHT.times(torsion));
    return sign(key, message, nonce, bytes(r.x.testBit(0) ? r.y.setBit(255) : r.y));
  }

  /** Signs with the neutral point as R, in an encoding that is not the canonical one. */
  static byte[] signWithOddNeutral(Ed25519SecretKey key, byte[] message, boolean signBit) {
    return sign(key, message, 0, bytes(signBit ? ONE.setBit(255) : P.add(ONE)));
  }

  private static byte[] sign(Ed25519SecretKey key, byte[] message, int nonce, byte[] r) {
    byte[] expanded = Arrays.copyOf(new SHA512.Digest().digest(key.exportSeed()), 32);
    BigInteger secret = number(expanded).shiftRight(3).shiftLeft(3).clearBit(255).setBit(254);
    byte[] hashed = Arrays.concatenate(r, key.verifyingKey().bytes(), message);
    BigInteger k = number(new SHA512.Digest().digest(hashed));
    return Arrays.concatenate(
        r, bytes(k.multiply(secret).add(BigInteger.valueOf(nonce)).mod(ORDER)));
  }

  static BigInteger number(byte[] littleEndian) {
    return new BigInteger(1, Arrays.reverse(littleEndian));
  }

  static byte[] bytes(BigInteger number) {
    return Arrays.reverse(BigIntegers.asUnsignedByteArray(32, number));
  }
}
