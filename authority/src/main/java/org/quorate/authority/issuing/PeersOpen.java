package org.quorate.authority.issuing;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.quorate.net.Request;
import org.quorate.protocol.definition.Parameters;

/**
 * Whether voting has opened by the other authorities' clocks, as they are now. Every frame and
 * probe gives its sender's word, and only the latest counts. So one slow clock catches up with the
 * rest, and a few fast ones open nothing, together or in turn. Thread-safe.
 */
final class PeersOpen {
  /** Ends the path of a frame whose sender has not opened. */
  static final String EARLY = "/early";

  /** The word of one that has stopped sending lapses after so many ms. */
  private static final int LASTS = 2_000;

  /** When each authority last said that it has opened, unless it has since said otherwise. */
  private final Map<Integer, Long> saidAt = new ConcurrentHashMap<>();

  private final int enough;
  private final LongSupplier uptime;

  PeersOpen(Parameters parameters, LongSupplier uptime) {
    this.uptime = uptime;
    enough = Math.min(parameters.threshold(), parameters.authorities() - parameters.maxAbsent());
  }

  void hear(int authority, Request frame) {
    if (frame.path().endsWith(EARLY)) {
      saidAt.remove(authority);
    } else {
      saidAt.put(authority, uptime.getAsLong());
    }
  }

  boolean areEnough() {
    long now = uptime.getAsLong();
    return saidAt.values().stream().filter(time -> now - time <= LASTS).count() >= enough;
  }
}
