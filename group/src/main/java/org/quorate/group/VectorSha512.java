package org.quorate.group;

import static jdk.incubator.vector.VectorOperators.AND;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.ROR;
import static jdk.incubator.vector.VectorOperators.XOR;
import static org.quorate.group.VectorField.LANES;
import static org.quorate.group.VectorField.LONGS;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import jdk.incubator.vector.LongVector;

/** SHA-512 (FIPS 180-4), with one input to a lane. Scratch space for one thread. */
final class VectorSha512 {
  private static final int ROUNDS = 80;
  private static final int BLOCK_WORDS = 16;
  private static final int STATE_WORDS = 8;

  private static final long[] INITIAL = roots(STATE_WORDS, 2);
  private static final long[] CONSTANTS = roots(ROUNDS, 3);

  /** Word i of lane j is at {@code i * LANES + j}. */
  private final long[] state = new long[STATE_WORDS * LANES];

  private final long[] schedule = new long[ROUNDS * LANES];

  /** Takes at most one input for each lane. All lanes work for as long as the longest. */
  byte[][] hash(List<byte[]> inputs) {
    for (int i = 0; i < STATE_WORDS; i++) {
      Arrays.fill(state, i * LANES, (i + 1) * LANES, INITIAL[i]);
    }
    byte[][] hashes = new byte[inputs.size()][];
    for (int block = 0, left = hashes.length; left > 0; block++) {
      for (int lane = 0; lane < hashes.length; lane++) {
        load(lane, inputs.get(lane), block);
      }
      extend();
      compress();
      for (int lane = 0; lane < hashes.length; lane++) {
        if (Sha512.blocks(inputs.get(lane)) == block + 1) {
          hashes[lane] = output(lane);
          left--;
        }
      }
    }
    return hashes;
  }

  private void load(int lane, byte[] input, int block) {
    int first = block * Sha512.BLOCK_BYTES;
    int whole = Math.clamp((input.length - first) / Long.BYTES, 0, BLOCK_WORDS);
    for (int i = 0; i < whole; i++) {
      schedule[i * LANES + lane] = Long.reverseBytes(Limbs.word(input, first + i * Long.BYTES));
    }
    if (whole == BLOCK_WORDS) {
      return;
    }
    long tail = 0;
    for (int at = first + whole * Long.BYTES, shift = 56; at <= input.length; at++, shift -= 8) {
      tail |= (at < input.length ? input[at] & 0xffL : 0x80L) << shift;
    }
    for (int i = whole; i < BLOCK_WORDS; i++) {
      schedule[i * LANES + lane] = i == whole ? tail : 0;
    }
    if (Sha512.blocks(input) == block + 1) {
      schedule[(BLOCK_WORDS - 1) * LANES + lane] = (long) input.length * Byte.SIZE;
    }
  }

  private byte[] output(int lane) {
    byte[] hash = new byte[STATE_WORDS * Long.BYTES];
    for (int i = 0; i < STATE_WORDS; i++) {
      Limbs.putWord(hash, i * Long.BYTES, Long.reverseBytes(state[i * LANES + lane]));
    }
    return hash;
  }

  void extend() {
    long[] w = schedule;
    for (int at = BLOCK_WORDS * LANES; at < ROUNDS * LANES; at += LANES) {
      LongVector x = LongVector.fromArray(LONGS, w, at - 15 * LANES);
      LongVector y = LongVector.fromArray(LONGS, w, at - 2 * LANES);
      x.lanewise(ROR, 1)
          .lanewise(XOR, x.lanewise(ROR, 8))
          .lanewise(XOR, x.lanewise(LSHR, 7))
          .add(LongVector.fromArray(LONGS, w, at - 16 * LANES))
          .add(LongVector.fromArray(LONGS, w, at - 7 * LANES))
          .add(
              y.lanewise(ROR, 19)
                  .lanewise(XOR, y.lanewise(ROR, 61))
                  .lanewise(XOR, y.lanewise(LSHR, 6)))
          .intoArray(w, at);
    }
  }

  void compress() {
    LongVector a = LongVector.fromArray(LONGS, state, 0);
    LongVector b = LongVector.fromArray(LONGS, state, LANES);
    LongVector c = LongVector.fromArray(LONGS, state, 2 * LANES);
    LongVector d = LongVector.fromArray(LONGS, state, 3 * LANES);
    LongVector e = LongVector.fromArray(LONGS, state, 4 * LANES);
    LongVector f = LongVector.fromArray(LONGS, state, 5 * LANES);
    LongVector g = LongVector.fromArray(LONGS, state, 6 * LANES);
    LongVector h = LongVector.fromArray(LONGS, state, 7 * LANES);
    for (int round = 0; round < ROUNDS; round++) {
      LongVector first =
          LongVector.fromArray(LONGS, schedule, round * LANES)
              .add(LongVector.broadcast(LONGS, CONSTANTS[round]))
              .add(h)
              .add(f.lanewise(XOR, g).lanewise(AND, e).lanewise(XOR, g))
              .add(
                  e.lanewise(ROR, 14)
                      .lanewise(XOR, e.lanewise(ROR, 18))
                      .lanewise(XOR, e.lanewise(ROR, 41)));
      LongVector second =
          a.lanewise(ROR, 28)
              .lanewise(XOR, a.lanewise(ROR, 34))
              .lanewise(XOR, a.lanewise(ROR, 39))
              .add(b.lanewise(XOR, c).lanewise(AND, a).lanewise(XOR, b.lanewise(AND, c)));
      h = g;
      g = f;
      f = e;
      e = d.add(first);
      d = c;
      c = b;
      b = a;
      a = first.add(second);
    }
    a.add(LongVector.fromArray(LONGS, state, 0)).intoArray(state, 0);
    b.add(LongVector.fromArray(LONGS, state, LANES)).intoArray(state, LANES);
    c.add(LongVector.fromArray(LONGS, state, 2 * LANES)).intoArray(state, 2 * LANES);
    d.add(LongVector.fromArray(LONGS, state, 3 * LANES)).intoArray(state, 3 * LANES);
    e.add(LongVector.fromArray(LONGS, state, 4 * LANES)).intoArray(state, 4 * LANES);
    f.add(LongVector.fromArray(LONGS, state, 5 * LANES)).intoArray(state, 5 * LANES);
    g.add(LongVector.fromArray(LONGS, state, 6 * LANES)).intoArray(state, 6 * LANES);
    h.add(LongVector.fromArray(LONGS, state, 7 * LANES)).intoArray(state, 7 * LANES);
  }

  /** The first 64 bits after the point, of a root of each of the first primes. */
  private static long[] roots(int count, int degree) {
    return Stream.iterate(BigInteger.TWO, BigInteger::nextProbablePrime)
        .limit(count)
        .mapToLong(prime -> root(prime.shiftLeft(Long.SIZE * degree), degree).longValue())
        .toArray();
  }

  private static BigInteger root(BigInteger value, int degree) {
    BigInteger root = BigInteger.ZERO;
    for (int bit = value.bitLength() / degree; bit >= 0; bit--) {
      root = root.setBit(bit).pow(degree).compareTo(value) <= 0 ? root.setBit(bit) : root;
    }
    return root;
  }
}
