package org.quorate.net.admission;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;

/**
 * A port's one limit on its work. A seat is lent to each caller whose turn has come, and held by
 * each request that is being worked on. Only a loan waits for a free seat, so no admitted member
 * waits for one. A loan ends by time alone, so no idle or slow client keeps one.
 *
 * <p>There are as many seats as members were served in a second, at the best recent rate, and some
 * spare ones while there is spare CPU. So the work in hand takes about a second on any machine,
 * cold or warm: while it takes less, each second serves more members than there were seats.
 */
public final class Seats {
  /** From the server's half of a handshake until about when her first request has come. */
  static final int LOAN = 100;

  /** Loans whose work has not begun, for each core. More would keep an event loop from reading. */
  private static final int STARTING_PER_CORE = 16;

  /** Loans to sources that have no credit, for each core: a tenth of its time in handshakes. */
  static final int UNTRUSTED_PER_CORE = 16;

  /** The fewest for each core: one round's opens. */
  private static final int LEAST_PER_CORE = 12;

  /**
   * Loans take one seat in so many at most. A distant member's request comes after her loan has
   * ended, so quicker lending would fill the seats many times over.
   */
  private static final int LOANS_SHARE = 3;

  /** While late posts would take every seat, one is lent this seldom. */
  private static final int TRY_BOARD = 2_000;

  /** The rate of loans that needed no free seat is taken over this long. */
  private static final int PASSES_OVER = 1_000;

  private final int spare;
  private final int cores;
  private final RecentCount served = new RecentCount();
  private final RecentCount passed = new RecentCount();
  private final Set<Object> starting = new HashSet<>();

  /** When each loan that has begun ends, the earliest first. */
  private final LinkedHashMap<Object, Long> lent = new LinkedHashMap<>();

  private final Set<Object> untrusted = new HashSet<>();
  private int held;
  private int latePosts;
  private long lentAt = Long.MIN_VALUE / 2;
  private double idle = 1;

  /** An idle server that has served nobody has {@code sparePerCore} for each core. */
  public Seats(int sparePerCore, int cores) {
    this.spare = sparePerCore * cores;
    this.cores = cores;
  }

  public int count(long now) {
    int least = Math.min(spare, LEAST_PER_CORE * cores);
    return Math.max(least, served.bestPerSecond(now) + (int) Math.round(spare * idle));
  }

  /** It may be more than {@link #count}. */
  public int taken(long now) {
    endLoans(now);
    return starting.size() + lent.size() + held + heldByPosts(now);
  }

  private void endLoans(long now) {
    while (!lent.isEmpty() && lent.firstEntry().getValue() <= now) {
      untrusted.remove(lent.pollFirstEntry().getKey());
    }
  }

  /** Now and then posts leave one seat, since only a new ballot can show that the board moves. */
  public int heldByPosts(long now) {
    return latePosts == 0
        ? 0
        : Math.min(latePosts, count(now) - (now - lentAt < TRY_BOARD ? 0 : 1));
  }

  /** A request is being worked on. The caller owes one call of {@link #release}. */
  public void hold() {
    held++;
  }

  public void release() {
    held--;
  }

  /** The share of their time for which the server's workers have lately had nothing to do. */
  public void setIdle(double share) {
    idle = share;
  }

  /** So many ballots have awaited their receipts for too long. */
  public void setLatePosts(int count) {
    latePosts = count;
  }

  /** A member has got what she came through the line for. */
  public void served(long now) {
    served.add(now);
  }

  /** The server has done its part of this caller's turn, so the loan's time starts. */
  public void begun(Object caller, long now) {
    if (starting.remove(caller)) {
      lent.put(caller, now + LOAN);
    }
  }

  /** Ends a loan early, for a caller who has turned out to need no seat. */
  public void giveBack(Object caller) {
    starting.remove(caller);
    lent.remove(caller);
    untrusted.remove(caller);
  }

  boolean isOneFree(long now) {
    return taken(now) < count(now) && hasRoomForLoan(now);
  }

  private boolean hasRoomForLoan(long now) {
    endLoans(now);
    return starting.size() < STARTING_PER_CORE * cores
        && starting.size() + lent.size() < Math.max(LEAST_PER_CORE, count(now)) / LOANS_SHARE;
  }

  /**
   * Whether a loan may be made though no seat is free. Each second allows as many as there are
   * seats, which is about one for each member whom it serves.
   */
  boolean mayPass(long now) {
    return passed.perMilli(PASSES_OVER, now) * 1_000 < count(now) && hasRoomForLoan(now);
  }

  void pass(Object caller, long now) {
    passed.add(now);
    starting.add(caller);
  }

  boolean hasRoomForUntrusted() {
    return untrusted.size() < UNTRUSTED_PER_CORE * cores;
  }

  void lend(Object caller, boolean trusted, long now) {
    lentAt = now;
    starting.add(caller);
    if (!trusted) {
      untrusted.add(caller);
    }
  }
}
