package org.quorate.replica.sequencer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.quorate.consensus.Digest;

/**
 * Checked certificates that wait to be committed. Each origin has its own bound and equal turns.
 */
final class Pool {
  /** Bytes kept per origin: ten seconds of its share of the highest load, and more. */
  static final int MAX_BYTES_PER_ORIGIN = 8 << 20;

  private static final class Pending {
    final Certificate certificate;
    long spreadAt;

    Pending(Certificate certificate) {
      this.certificate = certificate;
    }
  }

  private static final class Queue {
    final Map<Digest, Pending> pending = new LinkedHashMap<>();
    long bytes;
  }

  private final List<Queue> queues = new ArrayList<>();

  Pool(int replicas) {
    for (int origin = 0; origin < replicas; origin++) {
      queues.add(new Queue());
    }
  }

  boolean isEmpty() {
    for (Queue queue : queues) {
      if (queue.bytes > 0) {
        return false;
      }
    }
    return true;
  }

  /** Tells whether the batch is new here and its origin has room. */
  boolean wants(Certificate certificate) {
    Queue queue = queue(certificate);
    return !queue.pending.containsKey(certificate.digest())
        && queue.bytes + certificate.encodedBytes() <= MAX_BYTES_PER_ORIGIN;
  }

  /** Tells whether this very certificate, acks included, is here and so has been checked. */
  boolean holds(Certificate certificate) {
    Pending pending = queue(certificate).pending.get(certificate.digest());
    return pending != null && pending.certificate.equals(certificate);
  }

  /** Keeps a checked certificate if it is wanted, and notes that the others have just seen it. */
  void add(Certificate certificate, long now) {
    Queue queue = queue(certificate);
    if (wants(certificate)) {
      queue.pending.put(certificate.digest(), new Pending(certificate));
      queue.bytes += certificate.encodedBytes();
    }
    Pending pending = queue.pending.get(certificate.digest());
    if (pending != null) {
      pending.spreadAt = now;
    }
  }

  void retain(Predicate<BatchHeader> useful) {
    for (Queue queue : queues) {
      for (Iterator<Pending> each = queue.pending.values().iterator(); each.hasNext(); ) {
        Certificate certificate = each.next().certificate;
        if (!useful.test(certificate.header())) {
          each.remove();
          queue.bytes -= certificate.encodedBytes();
        }
      }
    }
  }

  /** Returns certificates for a block, leaving out those that its ancestors hold. */
  List<Certificate> select(Set<Digest> ordered) {
    return take(Payload.ROOM, pending -> !ordered.contains(pending.certificate.digest()));
  }

  /** Returns certificates that nobody has been seen to spread since the given time. */
  List<Certificate> stale(long since, int room) {
    return take(room, pending -> pending.spreadAt <= since);
  }

  /** Takes the oldest of each origin in turn, until the room is full. */
  private List<Certificate> take(int room, Predicate<Pending> eligible) {
    ArrayDeque<Iterator<Pending>> turns = new ArrayDeque<>();
    queues.forEach(queue -> turns.add(queue.pending.values().iterator()));
    List<Certificate> taken = new ArrayList<>();
    int left = room;
    for (Iterator<Pending> origin; (origin = turns.pollFirst()) != null; ) {
      while (origin.hasNext()) {
        Pending pending = origin.next();
        if (eligible.test(pending)) {
          if (pending.certificate.encodedBytes() <= left) {
            left -= pending.certificate.encodedBytes();
            taken.add(pending.certificate);
            turns.addLast(origin);
          }
          break;
        }
      }
    }
    return taken;
  }

  private Queue queue(Certificate certificate) {
    return queues.get(certificate.header().origin() - 1);
  }
}
