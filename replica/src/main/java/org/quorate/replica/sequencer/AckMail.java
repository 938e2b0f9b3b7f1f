package org.quorate.replica.sequencer;

import java.util.ArrayDeque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.quorate.consensus.Timing;

/**
 * Sends this replica's acks to the other sequencers. They go with whatever else a peer is sent, and
 * get an envelope of their own only if that peer is about to propose.
 */
final class AckMail {
  /** The least gap between two envelopes that are sent for acks alone. */
  private static final long GAP_MS = 6;

  /** After this long the origin's own certificate is on its way. */
  private static final long KEPT_MS = 200;

  private record Pending(BatchAck ack, long at) {}

  private final Map<Integer, ArrayDeque<Pending>> pending = new TreeMap<>();
  private long nextOwnMailAt = -Timing.NEVER;

  AckMail(int[] peers) {
    for (int peer : peers) {
      pending.put(peer, new ArrayDeque<>());
    }
  }

  void add(BatchAck ack, long now) {
    Pending one = new Pending(ack, now);
    pending.values().forEach(queue -> queue.addLast(one));
  }

  /** Returns when to run again at the latest. */
  long run(IntPredicate proposesSoon, long now, EnvelopeBuilder mail) {
    boolean mayWrite = now >= nextOwnMailAt;
    long wakeAt = Timing.NEVER;
    for (var entry : pending.entrySet()) {
      int peer = entry.getKey();
      ArrayDeque<Pending> queue = entry.getValue();
      while (!queue.isEmpty() && now - queue.getFirst().at() > KEPT_MS) {
        queue.removeFirst();
      }
      boolean alone = !mail.hasMailFor(peer);
      if (queue.isEmpty() || (alone && !proposesSoon.test(peer))) {
        continue;
      }
      if (alone && !mayWrite) {
        wakeAt = nextOwnMailAt;
        continue;
      }
      nextOwnMailAt = alone ? now + GAP_MS : nextOwnMailAt;
      queue.forEach(one -> mail.add(peer, one.ack()));
      queue.clear();
    }
    return wakeAt;
  }
}
