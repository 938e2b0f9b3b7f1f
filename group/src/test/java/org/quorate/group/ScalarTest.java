package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.group.Oracle.L;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ScalarTest {
  private final Random random = new Random(1);

  /** Edge values, values whose limbs are each empty or full, and random ones. */
  private List<BigInteger> values() {
    List<BigInteger> values = new ArrayList<>(Oracle.edgeScalars());
    for (int full = 0; full < 32; full++) {
      BigInteger value = BigInteger.ZERO;
      for (int bit = 0; bit < 252; bit++) {
        value = (full >> (bit / 52) & 1) == 1 ? value.setBit(bit) : value;
      }
      values.add(value);
    }
    for (int i = 0; i < 50; i++) {
      values.add(new BigInteger(300, random).mod(L));
    }
    return values;
  }

  @Test
  void arithmeticMatchesBigInteger() {
    List<BigInteger> values = values();
    for (BigInteger a : values) {
      Scalar x = Scalar.of(a);
      assertEquals(a.negate().mod(L), x.negate().toBigInteger());
      assertEquals(a.signum() == 0 ? a : a.modInverse(L), x.invert().toBigInteger());
      assertArrayEquals(Oracle.littleEndian(a, 32), x.encode());
      assertEquals(x, Scalar.decode(x.encode()));
      for (BigInteger b : values) {
        Scalar y = Scalar.of(b);
        assertEquals(a.add(b).mod(L), x.add(y).toBigInteger());
        assertEquals(a.subtract(b).mod(L), x.subtract(y).toBigInteger());
        assertEquals(a.multiply(b).mod(L), x.multiply(y).toBigInteger());
        assertEquals(a.multiply(b).add(a).mod(L), x.multiplyAdd(y, x).toBigInteger());
        assertEquals(a.equals(b), x.equals(y));
      }
    }
  }

  @Test
  void smallValuesAndPowers() {
    for (long value : new long[] {0, 1, -1, 1L << 52, Long.MAX_VALUE, Long.MIN_VALUE}) {
      assertEquals(BigInteger.valueOf(value).mod(L), Scalar.of(value).toBigInteger());
    }
    for (int exponent = 0; exponent <= 252; exponent++) {
      assertEquals(BigInteger.TWO.pow(exponent), Scalar.powerOfTwo(exponent).toBigInteger());
    }
    assertThrows(IllegalArgumentException.class, () -> Scalar.powerOfTwo(253));
  }

  @Test
  void wideReductionMatchesBigInteger() {
    List<BigInteger> values = new ArrayList<>(List.of(BigInteger.ZERO, L, L.pow(2)));
    for (int bits = 1; bits <= 512; bits++) {
      values.add(BigInteger.TWO.pow(bits).subtract(BigInteger.ONE));
      values.add(new BigInteger(512, random));
    }
    for (BigInteger value : values) {
      assertEquals(value.mod(L), Scalar.reduceWide(Oracle.littleEndian(value, 64)).toBigInteger());
    }
  }

  @Test
  void refusesWhatIsNotCanonical() {
    BigInteger top = BigInteger.TWO.pow(256).subtract(BigInteger.ONE);
    for (BigInteger value : List.of(L, L.add(BigInteger.ONE), BigInteger.TWO.pow(255), top)) {
      byte[] bytes = Oracle.littleEndian(value, 32);
      assertThrows(IllegalArgumentException.class, () -> Scalar.decode(bytes));
    }
    assertThrows(IllegalArgumentException.class, () -> Scalar.decode(new byte[33]));
    assertThrows(IllegalArgumentException.class, () -> Scalar.decode(new byte[40], 9));
    assertThrows(IllegalArgumentException.class, () -> Scalar.decode(new byte[40], -1));
  }

  @Test
  void digitsOfEveryWidthAddUpToTheScalar() {
    for (BigInteger value : values()) {
      Digits digits = Scalar.of(value).digits();
      assertTrue(digits.publicLength() <= Digits.BITS);
      for (int width = 2; width <= 12; width++) {
        BigInteger sum = BigInteger.ZERO;
        for (int position = 0; position < digits.publicLength(); position += width) {
          int digit = digits.at(position, width);
          assertTrue(Math.abs(digit) <= 1 << (width - 1));
          sum = sum.add(BigInteger.valueOf(digit).shiftLeft(position));
        }
        assertEquals(value, sum.mod(L));
      }
    }
  }

  @Test
  void selectPicksByItsBit() {
    Scalar[] scalars = {Scalar.of(3), Scalar.of(-5), Scalar.random(random)};
    assertEquals(scalars[0], Scalar.select(0, scalars[0], scalars[2]));
    assertEquals(scalars[2], Scalar.select(1, scalars[0], scalars[2]));
  }

  @Test
  void coefficientsAreShortAndUseAll128Bits() {
    Set<Scalar> seen = new HashSet<>();
    BigInteger everSet = BigInteger.ZERO;
    for (int i = 0; i < 2000; i++) {
      Scalar coefficient = Scalar.random128();
      assertTrue(coefficient.digits().publicLength() <= 128);
      assertTrue(seen.add(coefficient) && seen.add(Scalar.random()));
      everSet = everSet.or(coefficient.add(Scalar.powerOfTwo(127)).toBigInteger());
    }
    assertEquals(128, everSet.bitCount());
  }
}
