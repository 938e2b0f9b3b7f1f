package org.quorate.sequencer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.quorate.consensus.Digest;
import org.quorate.consensus.Membership;

/**
 * Batches that this replica's workers hold and that may have no certificate yet. A leader may
 * propose them bare, and a vote for that block then stands for an ack. Certificates are still
 * gathered, and let a replica that lacks the batch vote too.
 */
public final class Tips {
  private static final int MOST = 4096;

  /** A tip that is neither committed nor certified after this long counts against its origin. */
  private static final long STALE_MS = 300;

  private static final long DISTRUST_MS = 30_000;

  private record Held(BatchHeader header, long since) {}

  private final Map<Digest, Held> held = new LinkedHashMap<>();
  private final Map<Integer, Long> distrustedUntil = new HashMap<>();

  /** The 2f + 1 that the digest picks, so that any quorum of votes holds more than f of them. */
  public static boolean mustVerify(Membership members, Digest batch, int replica) {
    return Math.floorMod(replica + (long) batch.hashCode(), members.size()) <= 2 * members.faults();
  }

  void add(BatchHeader header, long now) {
    if (held.size() < MOST && header.items().stream().allMatch(item -> item.kind() == Item.Kind.BALLOT)) {
      held.putIfAbsent(header.digest(), new Held(header, now));
    }
  }

  boolean holds(Digest batch) {
    return held.containsKey(batch);
  }

  void retain(Predicate<BatchHeader> useful) {
    held.values().removeIf(tip -> !useful.test(tip.header()));
  }

  /** Drops those that have gone stale, and returns the rest that a leader should propose. */
  List<Certificate> proposable(Predicate<Digest> certified, long now) {
    List<Certificate> bare = new ArrayList<>();
    int room = Payload.ROOM / 4;
    for (var each = held.values().iterator(); each.hasNext(); ) {
      Held tip = each.next();
      int origin = tip.header().origin();
      if (certified.test(tip.header().digest())) {
        continue;
      }
      if (now - tip.since() > STALE_MS) {
        distrustedUntil.put(origin, now + DISTRUST_MS);
        each.remove();
      } else if (now >= distrustedUntil.getOrDefault(origin, now) && (room -= tip.header().encodedBytes() + 4) > 0) {
        bare.add(new Certificate(tip.header(), List.of()));
      }
    }
    return bare;
  }
}
