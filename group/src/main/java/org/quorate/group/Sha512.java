package org.quorate.group;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * SHA-512 of many inputs, in vector lanes where that pays. Its time depends only on their lengths.
 */
public final class Sha512 {
  static final int BLOCK_BYTES = 128;

  /** The mark and the length that end every input. */
  private static final int PADDING_BYTES = 17;

  /** A block in every lane costs about as much as this many of the JDK's. */
  private static final int VECTOR_COST = 3;

  /** AVX2 cannot rotate, and its four lanes gained nothing. */
  private static final int LEAST_LANES = 8;

  private static final ThreadLocal<VectorSha512> LANES =
      ThreadLocal.withInitial(() -> new VectorSha512());

  private Sha512() {}

  /** Returns the hash of each input, in order. */
  public static byte[][] hashAll(List<byte[]> inputs) {
    int lanes = Group.active().field.lanes;
    return hashAll(lanes >= LEAST_LANES ? lanes : 1, inputs);
  }

  /** Inputs of like lengths share the lanes, the longest first. */
  static byte[][] hashAll(int lanes, List<byte[]> inputs) {
    long[] order = new long[inputs.size()];
    Arrays.setAll(order, i -> (long) -blocks(inputs.get(i)) << Integer.SIZE | i);
    Arrays.sort(order);
    byte[][] hashes = new byte[order.length][];
    List<byte[]> some = new ArrayList<>(lanes);
    for (int next = 0; next < order.length; ) {
      some.clear();
      long blocks = 0;
      for (int i = next; i < Math.min(order.length, next + lanes); i++) {
        some.add(inputs.get((int) order[i]));
        blocks += blocks(some.getLast());
      }
      if (blocks < (long) VECTOR_COST * blocks(some.getFirst())) {
        hashes[(int) order[next++]] = Schnorr.sha512().digest(some.getFirst());
      } else {
        for (byte[] hash : LANES.get().hash(some)) {
          hashes[(int) order[next++]] = hash;
        }
      }
    }
    return hashes;
  }

  static int blocks(byte[] input) {
    return (int) Math.ceilDiv((long) input.length + PADDING_BYTES, BLOCK_BYTES);
  }
}
