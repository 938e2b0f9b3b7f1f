package org.quorate.client.member;

import static org.quorate.protocol.line.CastingLimits.FIRST_CONNECTION_GAP;
import static org.quorate.protocol.line.CastingLimits.LAST_CALL;
import static org.quorate.protocol.line.CastingLimits.LONGEST_CONNECTION_GAP;
import static org.quorate.protocol.line.CastingLimits.LONGEST_PROBE_GAP;
import static org.quorate.protocol.line.CastingLimits.MOST_PATIENCE;
import static org.quorate.protocol.line.CastingLimits.PROBE_MOVING;
import static org.quorate.protocol.line.CastingLimits.PROBE_STALLED;
import static org.quorate.protocol.line.CastingLimits.PURSE;
import static org.quorate.protocol.line.CastingLimits.PURSE_REFILL;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.line.Ticket;

/** What a member keeps through a reload: her ticket, her budget, and how far she has got. */
public final class Standing {
  /** The sealers that she has tried since one last greeted her, in order. */
  private final List<Integer> unanswered = new ArrayList<>();

  /** The replicas that have said that they are closed and have no ballot of hers. */
  private final Set<Integer> sayClosed = new HashSet<>();

  private @Nullable Ticket ticket;
  private int connections;
  private long notBefore;

  /** When her purse will be full again. */
  private long fullAt;

  private int probeGap = PROBE_STALLED;
  private long waitingSince = Ask.NEVER;

  synchronized @Nullable Ticket ticket() {
    return ticket;
  }

  /** Keeps the earliest ticket, and gives it. The world has checked that each is hers. */
  synchronized Ticket offer(Ticket offered) {
    if (ticket == null || offered.time() < ticket.time()) {
      ticket = offered;
    }
    return ticket;
  }

  synchronized List<Integer> unanswered() {
    return List.copyOf(unanswered);
  }

  synchronized void tries(int sealer) {
    unanswered.add(sealer);
  }

  synchronized void forgetTries() {
    unanswered.clear();
  }

  synchronized Set<Integer> sayClosed() {
    return Set.copyOf(sayClosed);
  }

  /** Each replica's first such word is free, since she needs f + 1 and voting is over. */
  synchronized void saysClosed(int replica) {
    if (sayClosed.add(replica)) {
      fullAt -= PURSE_REFILL + PURSE_REFILL / 8;
    }
  }

  /** She is waiting for her session or her receipt, if she was not already. */
  synchronized void waits(long now) {
    waitingSince = Math.min(waitingSince, now);
  }

  /** All is ready, and she has yet to press Cast. */
  synchronized void rests() {
    waitingSince = Ask.NEVER;
  }

  /** The longer she has waited, the less another node could gain her, and the more she may lose. */
  synchronized int patience(int least, long now) {
    long waited = waitingSince == Ask.NEVER ? 0 : now - waitingSince;
    return (int) Math.max(least, Math.min(waited / 4, MOST_PATIENCE));
  }

  /** When her purse next holds a connection, or the last call begins. */
  synchronized long affordableAt(World world) {
    long now = world.now();
    // Her clock may have been set back since.
    fullAt = Math.min(fullAt, now + (PURSE + 1L) * PURSE_REFILL);
    long refilled = fullAt - (PURSE - 1L) * PURSE_REFILL;
    long end = tooLateAt(world);
    return now < end ? Math.min(refilled, end - LAST_CALL) : refilled;
  }

  /** Only a ticket from before the deadline lets her start during the grace period. */
  private long tooLateAt(World world) {
    boolean needsOne = ticket == null || ticket.time() >= world.deadline();
    return needsOne && world.now() < world.deadline() ? world.deadline() : world.votingEnds();
  }

  /** She takes a connection from her purse. The random part keeps a crowd from moving in step. */
  synchronized void pay(World world) {
    long left = tooLateAt(world) - world.now();
    if (left <= 0 || left > LAST_CALL) {
      fullAt =
          Math.max(fullAt, world.now()) + PURSE_REFILL + world.random().nextInt(PURSE_REFILL / 8);
    }
  }

  /** The earliest time for her next try of a node. */
  synchronized long notBefore(World world) {
    notBefore = Math.min(notBefore, world.now() + LONGEST_CONNECTION_GAP);
    return Math.max(notBefore, affordableAt(world));
  }

  /**
   * She tries a node. After a calm, the first {@code quick} tries need only be her patience apart,
   * since one of them is with an honest node.
   */
  synchronized void spend(World world, int quick, int patience) {
    long now = world.now();
    pay(world);
    connections = now - notBefore < LONGEST_CONNECTION_GAP ? connections + 1 : 1;
    long gap = patience;
    if (connections >= quick) {
      long doubled = (long) FIRST_CONNECTION_GAP << Math.min(connections - quick, 5);
      gap = Math.min(doubled, LONGEST_CONNECTION_GAP);
      long left = tooLateAt(world) - now;
      if (left > 0) {
        gap = Math.min(gap, Math.max(FIRST_CONNECTION_GAP, left));
      }
      gap -= world.random().nextLong(gap / 4);
    }
    notBefore = now + gap;
  }

  /** Her last try brought one of the few answers that she must collect, so no gap follows it. */
  synchronized void waiveGap(long now) {
    connections = Math.max(0, connections - 1);
    notBefore = now;
  }

  /**
   * She has her ballot. Her gaps start afresh, and she can afford her sealer and f + 1 replicas.
   */
  synchronized void renew(long now, int faults) {
    // One more than those, for the random parts of their prices.
    fullAt = Math.min(fullAt - PURSE_REFILL, now + (PURSE - faults - 3L) * PURSE_REFILL);
    connections = 0;
    notBefore = now;
    probeGap = PROBE_STALLED;
  }

  /** How long she stays in a line before she tries another too. */
  synchronized int probeGap(boolean moving) {
    return moving ? Math.max(probeGap, PROBE_MOVING) : probeGap;
  }

  synchronized void probed(boolean moving) {
    probeGap = Math.min(LONGEST_PROBE_GAP, 2 * probeGap(moving));
  }
}
