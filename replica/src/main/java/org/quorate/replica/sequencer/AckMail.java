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

  /** A certificate also needs verified acks, which take this much longer than stored ones. */
  private static final long STORED_SLACK_MS = 3;

  private record Pending(BatchAck ack, long at, long dueAt) {}

  private final Map<Integer, ArrayDeque<Pending>> pending = new TreeMap<>();
  private long nextOwnMailAt = -Timing.NEVER;

  AckMail(int[] peers) {
    for (int peer : peers) {
      pending.put(peer, new ArrayDeque<>());
    }
  }

  /** Takes an ack that is this far ahead of the other replicas' acks for its batch. */
  void add(BatchAck ack, long aheadMs, long now) {
    long slack = ack.ack().verified() ? 0 : STORED_SLACK_MS;
    Pending one = new Pending(ack, now, now + aheadMs + slack);
    pending.values().forEach(queue -> queue.addLast(one));
  }

  /** Returns when to run again at the latest. */
  long run(IntPredicate proposesSoon, long now, EnvelopeBuilder mail) {
    long mayWriteAt = nextOwnMailAt;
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
      long dueAt =
          alone
              ? Math.max(mayWriteAt, queue.stream().mapToLong(Pending::dueAt).min().orElseThrow())
              : now;
      if (now < dueAt) {
        wakeAt = Math.min(wakeAt, dueAt);
        continue;
      }
      nextOwnMailAt = alone ? now + GAP_MS : nextOwnMailAt;
      queue.forEach(one -> mail.add(peer, one.ack()));
      queue.clear();
    }
    return wakeAt;
  }
}
