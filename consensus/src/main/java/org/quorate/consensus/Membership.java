package org.quorate.consensus;

import java.util.stream.IntStream;
import org.quorate.base.Require;

/** Quorum arithmetic for replicas numbered 1 to {@code size}. */
public record Membership(int size) {
  /** The most replicas: a set of them is the bits of one long. */
  public static final int MAX_SIZE = 63;

  public Membership {
    Require.that(size >= 1 && size <= MAX_SIZE, "a board has 1 to 63 replicas");
  }

  /** Returns f, the most replicas that may crash or lie. */
  public int faults() {
    return (size - 1) / 3;
  }

  /** Returns n - f. Any two quorums share more than f replicas. */
  public int quorum() {
    return size - faults();
  }

  /** Returns the leader of a round. Replica 1 leads round 1. */
  public int leader(long round) {
    return Math.floorMod(round - 1, size) + 1;
  }

  public boolean contains(int replica) {
    return replica >= 1 && replica <= size;
  }

  /** Returns every replica but the given one, in order. */
  public int[] others(int self) {
    return IntStream.rangeClosed(1, size).filter(replica -> replica != self).toArray();
  }

  /** Tells whether the numbers are those of at least a quorum, each a member, none repeated. */
  public boolean isQuorum(Iterable<Integer> replicas) {
    long seen = 0;
    for (int replica : replicas) {
      if (!contains(replica) || (seen & (1L << replica)) != 0) {
        return false;
      }
      seen |= 1L << replica;
    }
    return Long.bitCount(seen) >= quorum();
  }
}
