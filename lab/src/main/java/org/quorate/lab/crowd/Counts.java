package org.quorate.lab.crowd;

import java.util.EnumMap;
import java.util.Map;

/** What a run has counted. None of it varies with the machine that runs it. */
final class Counts {
  enum Count {
    CONNECTIONS,
    HANDSHAKES,
    SHED,
    /** By a full queue in the kernel. */
    DROPPED,
    OPENS,
    MASKS,
    FRAMES,
    BEATS,
    FETCHES,
    COME_BACKS,
    DIRECT_ASKS,
    /** Ballots that members signed, whether or not the board took them. */
    BALLOTS_MADE,
    STANDBY_SLOTS,
    /** Standby slots of authorities that no fault or lie ever touched. */
    HEALTHY_STANDBY_SLOTS,
    /** Sessions that were opened for a member who had already left that place. */
    DEAD_OPENS
  }

  private final Map<Count, long[]> counts = new EnumMap<>(Count.class);

  void add(Count count, int more) {
    cell(count)[0] += more;
  }

  long get(Count count) {
    return cell(count)[0];
  }

  private long[] cell(Count count) {
    return counts.computeIfAbsent(count, _ -> new long[1]);
  }
}
