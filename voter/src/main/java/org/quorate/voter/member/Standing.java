package org.quorate.voter.member;

import static org.quorate.protocol.line.CastingLimits.FIRST_CONNECTION_GAP;
import static org.quorate.protocol.line.CastingLimits.LONGEST_CONNECTION_GAP;
import static org.quorate.protocol.line.CastingLimits.MOST_PATIENCE;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.quorate.protocol.line.Ticket;

/**
 * What a member keeps through a reload: her ticket, the pace of her tries, and how far she has got.
 */
public final class Standing {
  /** The sealers that she has tried since one last greeted her, in order. */
  private final List<Integer> unanswered = new ArrayList<>();

  /** The replicas that she has asked, the latest last. After a reload she goes on with others. */
  private final Set<Integer> askedReplicas = new LinkedHashSet<>();

  /** The replicas that have said that they are closed and have no ballot of hers. */
  private final Set<Integer> sayClosed = new HashSet<>();

  final OptionalInt firstSealer;
  private @Nullable Ticket ticket;
  private int connections;
  private long notBefore;

  /** How long before its time she made her last try. */
  private long early;

  private long waitingSince = Ask.NEVER;

  /** The standing of a member who has just come, and picks her sealer at random. */
  public Standing() {
    this(OptionalInt.empty());
  }

  /** For a drill that crowds some sealers: she tries this one first. */
  public Standing(OptionalInt firstSealer) {
    this.firstSealer = firstSealer;
  }

  synchronized @Nullable Ticket ticket() {
    return ticket;
  }

  /** Keeps the earliest ticket, and gives it. The caller has checked that each is hers. */
  public synchronized Ticket offer(Ticket offered) {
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

  synchronized List<Integer> askedReplicas() {
    return List.copyOf(askedReplicas);
  }

  synchronized void asks(int replica) {
    askedReplicas.remove(replica);
    askedReplicas.add(replica);
  }

  synchronized Set<Integer> sayClosed() {
    return Set.copyOf(sayClosed);
  }

  synchronized void saysClosed(int replica) {
    sayClosed.add(replica);
  }

  /** She is waiting for her session or her receipt, if she was not already. */
  synchronized void waits(long now) {
    waitingSince = Math.min(waitingSince, now);
  }

  synchronized boolean isWaiting() {
    return waitingSince != Ask.NEVER;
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

  /** When the gap after her last try ends. */
  synchronized long notBefore(World world) {
    notBefore = Math.min(notBefore, world.now() + LONGEST_CONNECTION_GAP);
    return notBefore;
  }

  /** The earliest time for her next try of a node. An early try does not hasten the next. */
  synchronized long nextTryAt(World world) {
    return notBefore(world) + early;
  }

  /** What she owes stays short of a calm, however often she reloads. */
  synchronized void wasEarly(long by) {
    early = Math.clamp(by, 0, LONGEST_CONNECTION_GAP - FIRST_CONNECTION_GAP);
  }

  /** Her tries since the last calm. */
  synchronized int recentTries(long now) {
    return now - notBefore < LONGEST_CONNECTION_GAP ? connections : 0;
  }

  /**
   * She tries a node. After a calm, the first {@code quick} tries need only be her patience apart,
   * since one of them is with an honest node.
   */
  synchronized void spend(World world, int quick, int patience) {
    long now = world.now();
    connections = recentTries(now) + 1;
    long gap = patience;
    if (connections >= quick) {
      long doubled = (long) FIRST_CONNECTION_GAP << Math.min(connections - quick, 5);
      gap = Math.min(doubled, LONGEST_CONNECTION_GAP);
      gap -= world.random().nextLong(gap / 8);
    }
    notBefore = now + gap;
    early = 0;
  }

  /** Her last try brought one of the few answers that she must collect, so no gap follows it. */
  synchronized void waiveGap(long now) {
    renew(now, Math.max(0, connections - 1));
  }

  /** Her gaps start afresh, as if she had made so many tries. */
  synchronized void renew(long now, int tries) {
    connections = tries;
    notBefore = now;
    early = 0;
  }
}
