package org.quorate.authority.issuing;

import org.quorate.protocol.definition.Parameters;
import org.quorate.protocol.masking.Sealer;

/**
 * When a server prepares sessions. An idle server stocks its share of the members who have yet to
 * vote, and a reserve for other servers' failures. One with ample CPU builds up the reserve, one
 * with spare CPU replaces what is taken from it, and a busy one lives on it. An idle server with
 * all its sessions stocks kits for the reserve, which pay only when an authority is absent. It has
 * no clock or thread. Times are in milliseconds.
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

  /** Above this share of the cores in use, members begin to wait for CPU. */
  private static final double BUSY = 0.8;

  /** Under this share, the stock's thread delays nobody. */
  private static final double AMPLE = 0.7;

  /** Sessions may fill one part in this many of the heap, and kits another. */
  private static final int HEAP_PARTS = 8;

  /**
   * The fewest authorities that can carry an election keep a reserve for one member in this many.
   */
  private static final int ROLL_PARTS = 4;

  /** What the stock's thread does next. */
  enum Duty {
    REPLACE,
    DEEPEN,
    KITS,
    REST
  }

  private final int reserve;
  private final int share;
  private final long fit;
  private final long mostKits;
  private int depth = LEAST;
  private long periodEnd = PERIOD;
  private long takenBefore;
  private boolean idle;

  /**
   * Takes numbers of sessions.
   *
   * @param share what this server opens if all members vote and no server fails
   * @param fit what its memory holds
   * @param kitsFit how many kits it holds
   */
  StockRule(int reserve, int share, long fit, long kitsFit) {
    mostKits = Math.min(reserve, kitsFit);
    this.reserve = reserve;
    this.share = share;
    this.fit = fit;
  }

  /** The rule for one of an authority's servers. What is left at the close is wasted. */
  static StockRule of(Parameters parameters, int servers, long heapBytes, int kitBytes) {
    return new StockRule(
        parameters.voters() / ROLL_PARTS / parameters.threshold() / servers,
        parameters.voters() / parameters.authorities() / servers,
        heapBytes / HEAP_PARTS / Sealer.preparedBytes(parameters),
        heapBytes / HEAP_PARTS / kitBytes);
  }

  /** The deepest stock, once so many sessions have been taken. */
  long deepest(long taken) {
    return Math.min(fit, reserve + Math.max(0, share - taken));
  }

  /**
   * Takes the sessions in stock, those taken from it so far, the kits in stock, the share of the
   * cores in use, and the time since the start.
   */
  Duty next(int prepared, long taken, int kits, double cpuShare, long now) {
    if (now >= periodEnd) {
      idle = taken - takenBefore < IDLE_OPENS;
      takenBefore = taken;
      periodEnd = now + PERIOD;
    }
    boolean spare = cpuShare < BUSY;
    depth = Math.max(depth, Math.min(prepared, reserve));
    if (prepared + BULK <= (spare ? depth : LEAST)) {
      return Duty.REPLACE;
    }
    if (cpuShare < AMPLE && prepared + BULK <= Math.min(fit, reserve)) {
      return Duty.DEEPEN;
    }
    if (!spare || !idle) {
      return Duty.REST;
    }
    if (prepared + BULK <= deepest(taken)) {
      return Duty.DEEPEN;
    }
    return kits + BULK <= mostKits ? Duty.KITS : Duty.REST;
  }
}
