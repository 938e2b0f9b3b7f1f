package org.quorate.authority.issuing;

import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.Sealer;

/**
 * When a server prepares sessions. An idle server deepens its stock, one with spare CPU replaces
 * what is taken, and a busy one lives on it. It has no clock or thread. Times are in milliseconds.
 */
final class StockRule {
  /** Sessions prepared together: a few milliseconds of work. */
  static final int BULK = 16;

  /** What even a busy server keeps, since sessions are cheapest in bulk. */
  static final int LEAST = 192;

  /** How often it finds out whether the server is idle. */
  static final int PERIOD = 1000;

  /** A server that opens fewer sessions than this in a period is idle. */
  private static final int IDLE_OPENS = 8;

  /** Above this share of its cores, a server could not take over from failed ones. */
  private static final double BUSY = 0.5;

  /** The stock may fill one part in this many of the heap. */
  private static final int HEAP_PARTS = 8;

  /** The fewest authorities that can carry an election stock for one member in this many. */
  private static final int ROLL_PARTS = 4;

  /** What the stock's thread does next. */
  enum Duty {
    REPLACE,
    DEEPEN,
    REST
  }

  private final int most;
  private int depth = LEAST;
  private long periodEnd = PERIOD;
  private long takenBefore;
  private boolean idle;

  StockRule(int most) {
    this.most = most;
  }

  /** The deepest stock for one of an authority's servers. What is left at the close is wasted. */
  static int deepest(Parameters parameters, int servers, long heapBytes) {
    long fit = heapBytes / HEAP_PARTS / Sealer.preparedBytes(parameters);
    return (int) Math.min(fit, parameters.voters() / ROLL_PARTS / parameters.threshold() / servers);
  }

  /**
   * Takes the sessions in stock, those taken from it so far, the share of the cores in use, and the
   * time since the start.
   */
  Duty next(int prepared, long taken, double cpuShare, long now) {
    if (now >= periodEnd) {
      idle = taken - takenBefore < IDLE_OPENS;
      takenBefore = taken;
      periodEnd = now + PERIOD;
    }
    boolean spare = cpuShare < BUSY;
    depth = Math.max(depth, prepared);
    if (prepared + BULK <= (spare ? depth : LEAST)) {
      return Duty.REPLACE;
    }
    return spare && idle && prepared + BULK <= most ? Duty.DEEPEN : Duty.REST;
  }
}
