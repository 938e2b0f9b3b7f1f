package org.quorate.authority.issuing;

import java.util.Map;
import java.util.TreeMap;
import org.quorate.net.admission.WaitingLine;

/**
 * How long the members whom a server's light called had waited at home, at each recent time. Times
 * are ms of its uptime. Thread-safe.
 */
final class HomeWaits {
  private static final int KEPT = 2 * WaitingLine.LONGEST;

  private final TreeMap<Long, Integer> behind = new TreeMap<>();

  synchronized void note(int ms, long now) {
    behind.put(now, ms);
    behind.headMap(now - KEPT).clear();
  }

  /** That of the members whom it calls now. */
  synchronized int latest() {
    return behind.isEmpty() ? 0 : behind.lastEntry().getValue();
  }

  /**
   * The whole wait of one who has been in the line for so long, or of those at home if it is more.
   * The call has fallen further behind since she joined, but she is no longer at home.
   */
  synchronized long longest(long inLine, long now) {
    Map.Entry<Long, Integer> joined = behind.floorEntry(now - inLine);
    return Math.max(latest(), inLine + (joined == null ? 0 : joined.getValue()));
  }
}
