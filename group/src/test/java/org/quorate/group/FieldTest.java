package org.quorate.group;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.quorate.group.Oracle.P;

import java.math.BigInteger;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Builds limbs directly, at the extremes of the documented bounds, which random values never reach.
 */
class FieldTest {
  private static final int[] VECTOR_EXPONENTS = {0, 43, 85, 128, 170, 213, 255};
  private static final long RESTING_BOUND = (1L << 51) + (1 << 16);

  private final Random random = new Random(5);

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  <E> void productsAreExactForEverySignOfTheLargestLimbs(Backend<E> backend) {
    Field<E> field = backend.field;
    for (int left = 0; left < 1 << field.limbs; left++) {
      for (int right = 0; right < 1 << field.limbs; right++) {
        checkProducts(field, extreme(field, signs(left)), extreme(field, signs(right)));
      }
    }
    // Equal signs make every column as large as it can be.
    for (int i = 0; i < 2000; i++) {
      checkProducts(field, extreme(field, signs(0)), extreme(field, signs(-(i % 2))));
    }
  }

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  <E> void productsAreExactForSparseLimbs(Backend<E> backend) {
    IntUnaryOperator sparse = _ -> random.nextInt(3) - 1;
    for (int i = 0; i < 2000; i++) {
      checkProducts(backend.field, extreme(backend.field, sparse), extreme(backend.field, sparse));
    }
  }

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  <E> void conversionsKeepTheValueAndTheMagnitude(Backend<E> backend) {
    Field<E> field = backend.field;
    long[] choices = {
      0, 1, 18, 19, 1L << 42, Limbs.MASK - 19, Limbs.MASK - 18, Limbs.MASK, RESTING_BOUND
    };
    for (int i = 0; i < 20_000; i++) {
      long[] limbs = new long[Limbs.COUNT];
      for (int limb = 0; limb < limbs.length; limb++) {
        limbs[limb] = choices[random.nextInt(choices.length)] * (random.nextBoolean() ? 1 : -1);
      }
      int lane = i % field.lanes;
      E element = field.create();
      field.put(element, lane, limbs, 0);
      assertReduced(field, resting(limbs), element, lane);
      checkGet(field, extreme(field, signs(i)), lane);
    }
  }

  @ParameterizedTest
  @MethodSource("org.quorate.group.Oracle#backends")
  <E> void zerosAndOddsAreThoseOfTheRepresentative(Backend<E> backend) {
    Field<E> field = backend.field;
    E half = field.broadcast(Limbs.of(P.shiftRight(1)));
    for (int i = 0; i < 2000; i++) {
      checkZerosAndOdds(field, extreme(field, _ -> random.nextInt(3) - 1));
      // These lie at or beside a multiple of p, or of half of it, with limbs that are not carried.
      E near = field.create();
      E other = field.create();
      for (int lane = 0; lane < field.lanes; lane++) {
        BigInteger x = i % 2 == 0 ? P.shiftRight(1) : new BigInteger(random.nextInt(255), random);
        BigInteger offset = BigInteger.valueOf(random.nextInt(5) - 2);
        field.put(near, lane, Limbs.of(x), 0);
        field.put(other, lane, Limbs.of(offset.subtract(x.shiftLeft(1)).mod(P)), 0);
      }
      int sign = random.nextBoolean() ? 1 : -1;
      field.combine(near, 2 * sign, near, sign, other);
      checkZerosAndOdds(field, near);
      field.add(near, near, half);
      checkZerosAndOdds(field, near);
    }
  }

  private static <E> void checkZerosAndOdds(Field<E> field, E element) {
    int expected = 0;
    for (int lane = 0; lane < field.lanes; lane++) {
      BigInteger representative = value(field, element, lane).mod(P);
      expected |= (representative.signum() == 0 ? 1 : 0) << lane;
      expected |= (representative.testBit(0) ? 1 : 0) << (field.lanes + lane);
    }
    assertEquals(expected, field.zerosAndOdds(element));
  }

  @Test
  void normalisesAroundEveryMultipleOfTheModulus() {
    for (int sign : new int[] {1, -1}) {
      for (long offset = -40; offset <= 40; offset++) {
        for (BigInteger centre : new BigInteger[] {BigInteger.ZERO, P}) {
          long[] limbs = Limbs.of(centre);
          for (int i = 0; i < limbs.length; i++) {
            limbs[i] *= sign;
          }
          limbs[0] += offset;
          Limbs.normalise(limbs);
          assertArrayEquals(Limbs.of(BigInteger.valueOf(offset).mod(P)), limbs);
        }
      }
    }
  }

  private <E> void checkProducts(Field<E> field, E a, E b) {
    E product = field.create();
    E square = field.create();
    field.copy(product, b);
    field.multiply(product, a, product);
    field.copy(square, a);
    field.square(square, square);
    for (int lane = 0; lane < field.lanes; lane++) {
      BigInteger x = value(field, a, lane);
      assertReduced(field, x.multiply(value(field, b, lane)), product, lane);
      assertReduced(field, x.multiply(x), square, lane);
    }
  }

  private static <E> void assertReduced(Field<E> field, BigInteger expected, E actual, int lane) {
    assertEquals(expected.mod(P), value(field, actual, lane).mod(P));
    for (int limb = 0; limb < field.limbs; limb++) {
      assertTrue(Math.abs(units(field, actual, lane, limb)) <= bound(field, limb));
    }
  }

  private static <E> void checkGet(Field<E> field, E element, int lane) {
    long[] limbs = new long[Limbs.COUNT];
    field.get(element, lane, limbs, 0);
    assertReduced(ScalarField.INSTANCE, value(field, element, lane), limbs, 0);
    Limbs.normalise(limbs);
    assertEquals(value(field, element, lane).mod(P), resting(limbs));
  }

  private static IntUnaryOperator signs(int bits) {
    return limb -> 1 - 2 * (bits >> limb & 1);
  }

  /** Limbs at the largest magnitude, or just inside it so that their low bits are busy. */
  private <E> E extreme(Field<E> field, IntUnaryOperator sign) {
    E element = field.create();
    for (int lane = 0; lane < field.lanes; lane++) {
      int slack = 1 << (12 * random.nextInt(3));
      for (int limb = 0; limb < field.limbs; limb++) {
        long size = Field.MAX_MAGNITUDE * bound(field, limb) - random.nextInt(slack);
        long units = sign.applyAsInt(limb) * size;
        if (element instanceof double[] doubles) {
          doubles[limb * field.lanes + lane] = Math.scalb((double) units, exponent(field, limb));
        } else {
          ((long[]) element)[limb] = units;
        }
      }
    }
    return element;
  }

  private static int exponent(Field<?> field, int limb) {
    return field instanceof ScalarField ? 51 * limb : VECTOR_EXPONENTS[limb];
  }

  private static long bound(Field<?> field, int limb) {
    int width = exponent(field, limb + 1) - exponent(field, limb);
    return field instanceof ScalarField ? RESTING_BOUND : (1L << (width - 1)) + (1 << 15);
  }

  private static <E> long units(Field<E> field, E element, int lane, int limb) {
    if (element instanceof double[] doubles) {
      double units = Math.scalb(doubles[limb * field.lanes + lane], -exponent(field, limb));
      assertEquals(Math.rint(units), units);
      return (long) units;
    }
    return ((long[]) element)[limb];
  }

  private static <E> BigInteger value(Field<E> field, E element, int lane) {
    BigInteger sum = BigInteger.ZERO;
    for (int limb = 0; limb < field.limbs; limb++) {
      BigInteger units = BigInteger.valueOf(units(field, element, lane, limb));
      sum = sum.add(units.shiftLeft(exponent(field, limb)));
    }
    return sum;
  }

  private static BigInteger resting(long[] limbs) {
    return value(ScalarField.INSTANCE, limbs, 0);
  }
}
