package org.quorate.replica.worker;

import java.util.HashMap;
import java.util.Map;
import org.quorate.protocol.definition.Definition;
import org.quorate.protocol.entries.Amendment;
import org.quorate.replica.sequencer.Item;
import org.quorate.replica.worker.Admission.Verdict;

/**
 * Bounds the revocations without a new code that a worker acks, so that the registrar's file alone
 * cannot empty the roll. One that was acked counts until the log decides it, since its certificate
 * could be ordered at any time. Thread-safe.
 */
final class RevocationCap {
  /** Those that other replicas refuse stay on their way, and must not crowd out ballots. */
  private static final int MAX_ON_THEIR_WAY = 32;

  private final LogIndex log;
  private final int limit;

  /** By the credential revoked. */
  private final Map<Integer, Item> onTheirWay = new HashMap<>();

  RevocationCap(Definition definition, LogIndex log) {
    this.log = log;
    this.limit = Amendment.revocationLimit(definition);
  }

  /** {@code verify} throws if the entry is forged. It runs only if there is room. */
  synchronized Verdict admit(Item revocation, Runnable verify) {
    onTheirWay.values().removeIf(log::decided);
    int room = limit - log.amendments().revoked();
    if (room <= 0) {
      return new Verdict(
          Verdict.Kind.CAPPED,
          "the board takes at most %d revocations without a new code, and has logged them"
              .formatted(limit));
    }
    if (!onTheirWay.containsKey(revocation.key())
        && onTheirWay.size() >= Math.min(room, MAX_ON_THEIR_WAY)) {
      return new Verdict(Verdict.Kind.EARLY, "too many other revocations are on their way");
    }
    verify.run();
    onTheirWay.put(revocation.key(), revocation);
    return Verdict.ADMITTED;
  }
}
