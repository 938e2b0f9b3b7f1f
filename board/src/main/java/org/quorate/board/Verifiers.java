package org.quorate.board;

import java.time.Duration;
import java.util.Arrays;
import org.quorate.sequencer.BatchHeader;

/** Names the f + 1 replicas that verify a batch: this one and the next f that have not failed. */
final class Verifiers {
  /** Each new try of a replica that is still down delays a few batches, so tries are rare. */
  private static final Duration AVOIDED = Duration.ofSeconds(5);

  private final int self;
  private final int count;
  private final int faults;
  private final long[] avoidedUntil;

  Verifiers(int self, int count, int faults) {
    this.self = self;
    this.count = count;
    this.faults = faults;
    avoidedUntil = new long[count + 1];
    Arrays.fill(avoidedUntil, System.nanoTime());
  }

  synchronized void avoid(int replica) {
    avoidedUntil[replica] = System.nanoTime() + AVOIDED.toNanos();
  }

  /** A set of bits by replica. The turn moves the work round, since origins differ in load. */
  synchronized int choose(int turn) {
    int chosen = 1 << self;
    for (int i = 0; i < count - 1 && Integer.bitCount(chosen) <= faults; i++) {
      int peer = (self + Math.floorMod(turn + i, count - 1)) % count + 1;
      if (avoidedUntil[peer] - System.nanoTime() <= 0) {
        chosen |= 1 << peer;
      }
    }
    return Integer.bitCount(chosen) > faults ? chosen : BatchHeader.EVERYONE;
  }
}
