package org.quorate.group;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.ROL;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.quorate.group.VectorField.LANES;
import static org.quorate.group.VectorField.LONGS;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;

/** The sponges of FIPS 202, with another input of the same length in each lane. For one thread. */
final class VectorKeccak {
  /** A function, by the words of its block and the bits that follow its input. */
  enum Sponge {
    SHA3_256(17, 0x06),
    SHA3_512(9, 0x06),
    SHAKE128(21, 0x1f),
    SHAKE256(17, 0x1f);

    final int words;
    private final long suffix;

    Sponge(int words, long suffix) {
      this.words = words;
      this.suffix = suffix;
    }
  }

  private static final long[] ROUND_CONSTANTS = roundConstants();

  /** Word i of lane j is at {@code i * LANES + j}. It begins with the latest block of output. */
  final long[] state = new long[25 * LANES];

  private final long[] between = new long[25 * LANES];

  /**
   * Begins anew, and leaves the first block of output in the state.
   *
   * @param input words in the state's layout
   * @param tail {@code tailBytes} more, at most six, which all lanes share
   */
  void absorb(Sponge sponge, long[] input, int first, int words, long tail, int tailBytes) {
    Arrays.fill(state, 0);
    for (; words >= sponge.words; words -= sponge.words, first += sponge.words) {
      mix(input, first, sponge.words);
      permute();
    }
    mix(input, first, words);
    for (int lane = 0; lane < LANES; lane++) {
      state[words * LANES + lane] ^= tail | sponge.suffix << (Byte.SIZE * tailBytes);
      state[(sponge.words - 1) * LANES + lane] ^= Long.MIN_VALUE;
    }
    permute();
  }

  private void mix(long[] input, int first, int words) {
    for (int i = 0; i < words * LANES; i++) {
      state[i] ^= input[first * LANES + i];
    }
  }

  /** Gives the next block of output. */
  void permute() {
    for (int i = 0; i < ROUND_CONSTANTS.length; i += 2) {
      round(between, state, ROUND_CONSTANTS[i]);
      round(state, between, ROUND_CONSTANTS[i + 1]);
    }
  }

  /**
   * Theta's sums, and then each row of the result. It has no helpers: see {@link VectorProducts}.
   */
  static void round(long[] out, long[] in, long constant) {
    LongVector ones = LongVector.broadcast(LONGS, -1L);
    LongVector c0 =
        LongVector.fromArray(LONGS, in, 0 * LANES)
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 5 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 10 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 15 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 20 * LANES));
    LongVector c1 =
        LongVector.fromArray(LONGS, in, 1 * LANES)
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 6 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 11 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 16 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 21 * LANES));
    LongVector c2 =
        LongVector.fromArray(LONGS, in, 2 * LANES)
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 7 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 12 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 17 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 22 * LANES));
    LongVector c3 =
        LongVector.fromArray(LONGS, in, 3 * LANES)
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 8 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 13 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 18 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 23 * LANES));
    LongVector c4 =
        LongVector.fromArray(LONGS, in, 4 * LANES)
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 9 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 14 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 19 * LANES))
            .lanewise(XOR, LongVector.fromArray(LONGS, in, 24 * LANES));
    LongVector d0 = c4.lanewise(XOR, c1.lanewise(ROL, 1));
    LongVector d1 = c0.lanewise(XOR, c2.lanewise(ROL, 1));
    LongVector d2 = c1.lanewise(XOR, c3.lanewise(ROL, 1));
    LongVector d3 = c2.lanewise(XOR, c4.lanewise(ROL, 1));
    LongVector d4 = c3.lanewise(XOR, c0.lanewise(ROL, 1));

    c0 = LongVector.fromArray(LONGS, in, 0 * LANES).lanewise(XOR, d0);
    c1 = LongVector.fromArray(LONGS, in, 6 * LANES).lanewise(XOR, d1).lanewise(ROL, 44);
    c2 = LongVector.fromArray(LONGS, in, 12 * LANES).lanewise(XOR, d2).lanewise(ROL, 43);
    c3 = LongVector.fromArray(LONGS, in, 18 * LANES).lanewise(XOR, d3).lanewise(ROL, 21);
    c4 = LongVector.fromArray(LONGS, in, 24 * LANES).lanewise(XOR, d4).lanewise(ROL, 14);
    c1.lanewise(XOR, ones)
        .lanewise(AND, c2)
        .lanewise(XOR, c0)
        .lanewise(XOR, LongVector.broadcast(LONGS, constant))
        .intoArray(out, 0 * LANES);
    c2.lanewise(XOR, ones).lanewise(AND, c3).lanewise(XOR, c1).intoArray(out, 1 * LANES);
    c3.lanewise(XOR, ones).lanewise(AND, c4).lanewise(XOR, c2).intoArray(out, 2 * LANES);
    c4.lanewise(XOR, ones).lanewise(AND, c0).lanewise(XOR, c3).intoArray(out, 3 * LANES);
    c0.lanewise(XOR, ones).lanewise(AND, c1).lanewise(XOR, c4).intoArray(out, 4 * LANES);

    c0 = LongVector.fromArray(LONGS, in, 3 * LANES).lanewise(XOR, d3).lanewise(ROL, 28);
    c1 = LongVector.fromArray(LONGS, in, 9 * LANES).lanewise(XOR, d4).lanewise(ROL, 20);
    c2 = LongVector.fromArray(LONGS, in, 10 * LANES).lanewise(XOR, d0).lanewise(ROL, 3);
    c3 = LongVector.fromArray(LONGS, in, 16 * LANES).lanewise(XOR, d1).lanewise(ROL, 45);
    c4 = LongVector.fromArray(LONGS, in, 22 * LANES).lanewise(XOR, d2).lanewise(ROL, 61);
    c1.lanewise(XOR, ones).lanewise(AND, c2).lanewise(XOR, c0).intoArray(out, 5 * LANES);
    c2.lanewise(XOR, ones).lanewise(AND, c3).lanewise(XOR, c1).intoArray(out, 6 * LANES);
    c3.lanewise(XOR, ones).lanewise(AND, c4).lanewise(XOR, c2).intoArray(out, 7 * LANES);
    c4.lanewise(XOR, ones).lanewise(AND, c0).lanewise(XOR, c3).intoArray(out, 8 * LANES);
    c0.lanewise(XOR, ones).lanewise(AND, c1).lanewise(XOR, c4).intoArray(out, 9 * LANES);

    c0 = LongVector.fromArray(LONGS, in, 1 * LANES).lanewise(XOR, d1).lanewise(ROL, 1);
    c1 = LongVector.fromArray(LONGS, in, 7 * LANES).lanewise(XOR, d2).lanewise(ROL, 6);
    c2 = LongVector.fromArray(LONGS, in, 13 * LANES).lanewise(XOR, d3).lanewise(ROL, 25);
    c3 = LongVector.fromArray(LONGS, in, 19 * LANES).lanewise(XOR, d4).lanewise(ROL, 8);
    c4 = LongVector.fromArray(LONGS, in, 20 * LANES).lanewise(XOR, d0).lanewise(ROL, 18);
    c1.lanewise(XOR, ones).lanewise(AND, c2).lanewise(XOR, c0).intoArray(out, 10 * LANES);
    c2.lanewise(XOR, ones).lanewise(AND, c3).lanewise(XOR, c1).intoArray(out, 11 * LANES);
    c3.lanewise(XOR, ones).lanewise(AND, c4).lanewise(XOR, c2).intoArray(out, 12 * LANES);
    c4.lanewise(XOR, ones).lanewise(AND, c0).lanewise(XOR, c3).intoArray(out, 13 * LANES);
    c0.lanewise(XOR, ones).lanewise(AND, c1).lanewise(XOR, c4).intoArray(out, 14 * LANES);

    c0 = LongVector.fromArray(LONGS, in, 4 * LANES).lanewise(XOR, d4).lanewise(ROL, 27);
    c1 = LongVector.fromArray(LONGS, in, 5 * LANES).lanewise(XOR, d0).lanewise(ROL, 36);
    c2 = LongVector.fromArray(LONGS, in, 11 * LANES).lanewise(XOR, d1).lanewise(ROL, 10);
    c3 = LongVector.fromArray(LONGS, in, 17 * LANES).lanewise(XOR, d2).lanewise(ROL, 15);
    c4 = LongVector.fromArray(LONGS, in, 23 * LANES).lanewise(XOR, d3).lanewise(ROL, 56);
    c1.lanewise(XOR, ones).lanewise(AND, c2).lanewise(XOR, c0).intoArray(out, 15 * LANES);
    c2.lanewise(XOR, ones).lanewise(AND, c3).lanewise(XOR, c1).intoArray(out, 16 * LANES);
    c3.lanewise(XOR, ones).lanewise(AND, c4).lanewise(XOR, c2).intoArray(out, 17 * LANES);
    c4.lanewise(XOR, ones).lanewise(AND, c0).lanewise(XOR, c3).intoArray(out, 18 * LANES);
    c0.lanewise(XOR, ones).lanewise(AND, c1).lanewise(XOR, c4).intoArray(out, 19 * LANES);

    c0 = LongVector.fromArray(LONGS, in, 2 * LANES).lanewise(XOR, d2).lanewise(ROL, 62);
    c1 = LongVector.fromArray(LONGS, in, 8 * LANES).lanewise(XOR, d3).lanewise(ROL, 55);
    c2 = LongVector.fromArray(LONGS, in, 14 * LANES).lanewise(XOR, d4).lanewise(ROL, 39);
    c3 = LongVector.fromArray(LONGS, in, 15 * LANES).lanewise(XOR, d0).lanewise(ROL, 41);
    c4 = LongVector.fromArray(LONGS, in, 21 * LANES).lanewise(XOR, d1).lanewise(ROL, 2);
    c1.lanewise(XOR, ones).lanewise(AND, c2).lanewise(XOR, c0).intoArray(out, 20 * LANES);
    c2.lanewise(XOR, ones).lanewise(AND, c3).lanewise(XOR, c1).intoArray(out, 21 * LANES);
    c3.lanewise(XOR, ones).lanewise(AND, c4).lanewise(XOR, c2).intoArray(out, 22 * LANES);
    c4.lanewise(XOR, ones).lanewise(AND, c0).lanewise(XOR, c3).intoArray(out, 23 * LANES);
    c0.lanewise(XOR, ones).lanewise(AND, c1).lanewise(XOR, c4).intoArray(out, 24 * LANES);
  }

  /** FIPS 202, algorithms 5 and 6. */
  private static long[] roundConstants() {
    long[] constants = new long[24];
    int register = 1;
    for (int round = 0; round < constants.length; round++) {
      for (int j = 0; j < 7; j++) {
        constants[round] |= (long) (register & 1) << ((1 << j) - 1);
        register = (register << 1) ^ ((register >> 7) * 0x171);
      }
    }
    return constants;
  }
}
