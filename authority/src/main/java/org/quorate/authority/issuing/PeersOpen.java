package org.quorate.authority.issuing;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.quorate.protocol.definition.Parameters;

/**
 * Whether voting has opened by the other authorities' clocks. Each orders masks from its own
 * opening on, if only for its trials. So one slow clock catches up with the rest before it could be
 * called silent, and a few fast ones open nothing. Thread-safe.
 */
final class PeersOpen {
  private final Set<Integer> ordering = ConcurrentHashMap.newKeySet();
  private final int enough;

  PeersOpen(Parameters parameters) {
    enough = Math.min(parameters.threshold(), parameters.authorities() - parameters.maxStandby());
  }

  /** Notes that this authority has ordered a mask, and says whether enough have. */
  boolean withOrderFrom(int authority) {
    ordering.add(authority);
    return ordering.size() >= enough;
  }
}
