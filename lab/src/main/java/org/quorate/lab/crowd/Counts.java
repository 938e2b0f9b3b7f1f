package org.quorate.lab.crowd;

import java.util.EnumMap;
import java.util.Map;

/** What a run has counted. None of it varies with the machine that runs it. */
final class Counts {
  enum Count {
    CONNECTIONS,
    HANDSHAKES,
    HELLOS,
    /** Hellos that a member gave up after they were sent, which closes their connections. */
    LEFT_HELLOS,
    SHED,
    /** By a full queue in the kernel. */
    DROPPED,
    OPENS,
    MASKS,
    FRAMES,
    ACKS,
    FETCHES,
    LIGHT_READS,
    DIRECT_ASKS,
    /** Ballots that a server posted for another sealer. */
    CARRIED_POSTS,
    /** Ballots that members signed, whether or not the board took them. */
    BALLOTS_MADE,
    /** Slots that are not fresh. */
    ABSENT_SLOTS,
    /** Those of authorities that no fault or lie ever touched. */
    HEALTHY_ABSENT_SLOTS,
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
