package org.quorate.voter.visit;

import static org.quorate.voter.visit.MemberTimes.LAST_MINUTE;
import static org.quorate.voter.visit.MemberTimes.TICKET_MARGIN;

import java.util.HashSet;
import java.util.Set;
import org.quorate.protocol.lights.LightView;
import org.quorate.protocol.line.Ticket;
import org.quorate.voter.visit.Observer.Delay;

/**
 * What a member knows of the opening and the deadline. She is told that she is early or late only
 * on the word of t authorities. Her own clock and the lights' may each be wrong, so she fetches her
 * ticket as soon as either says that it is time.
 */
final class KnownHours {
  private final Surroundings outside;
  private final Kept kept;
  private final LightView lights;

  /** How long before the deadline she wants a ticket. It is random, to spread the hellos. */
  private final int ticketLead;

  private final Set<Integer> sayEarly = new HashSet<>(0);
  private final Set<Integer> sayLate = new HashSet<>(0);
  private long deadline;
  private boolean hasOpened;
  private boolean seemsClosed;

  KnownHours(Surroundings outside, Kept kept, LightView lights) {
    this.outside = outside;
    this.kept = kept;
    this.lights = lights;
    ticketLead = TICKET_MARGIN + outside.draw(LAST_MINUTE - TICKET_MARGIN);
    deadline = outside.deadline();
  }

  void sawLights(long now) {
    extendTo(lights.deadline(deadline, now));
    seemsClosed =
        lights.isFresh(now) ? lights.isClosed(now) : msLeft(now) + outside.election().grace() <= 0;
  }

  private void extendTo(long later) {
    if (later > deadline) {
      deadline = later;
      sayLate.clear();
    }
  }

  /** Keeps the ticket, and says whether it is a new word that she is out of hours. */
  boolean ticketed(Ticket ticket, long now) {
    extendTo(outside.deadline());
    kept.offer(ticket);
    hasOpened |= Math.max(ticket.time(), now) >= outside.election().opens();
    return hasOpened
        ? !cameInTime() && refusedBy(ticket.authority(), false)
        : refusedBy(ticket.authority(), true);
  }

  /** Notes an authority's word that she is early or else late, and says whether that is new. */
  boolean refusedBy(int authority, boolean early) {
    Set<Integer> saying = early ? sayEarly : sayLate;
    boolean isNew = saying.add(authority);
    if (isAgreed(saying)) {
      outside.delayed(
          early ? Delay.AUTHORITIES_SAY_EARLY : Delay.AUTHORITIES_SAY_CLOSED, Observer.NO_QUOTE);
    }
    return isNew;
  }

  /** Whether a reader needs a hello: for a ticket, for a second opinion, or for the close. */
  boolean wantsHello(long now) {
    boolean mayBeEarly = !hasOpened && !sayEarly.isEmpty() && !isAgreed(sayEarly);
    return seemsClosed || mayBeEarly || (needsTicket(now) && !isAgreed(sayLate));
  }

  boolean needsTicket(long now) {
    return !cameInTime() && (msLeft(now) <= ticketLead || !sayLate.isEmpty());
  }

  /** When {@link #needsTicket} becomes true, if it is yet to. */
  long ticketAt(long now) {
    return cameInTime() || needsTicket(now) ? Try.NEVER : now + msLeft(now) - ticketLead;
  }

  /** Whether t authorities have said that she is early or late. */
  boolean isRefused() {
    return isAgreed(sayEarly) || isAgreed(sayLate);
  }

  boolean seemsClosed() {
    return seemsClosed;
  }

  /** Until the deadline, by whichever clock is ahead. */
  long msLeft(long now) {
    return deadline - Math.max(now, lights.time(now).orElse(now));
  }

  /**
   * Whether the lights were made in the last minute or after it, and so are no replay of others.
   */
  boolean areLightsOfLastMinute(long now) {
    return lights.time(now).orElse(0) >= deadline - LAST_MINUTE;
  }

  private boolean cameInTime() {
    return kept.ticket != null && kept.ticket.time() < deadline;
  }

  private boolean isAgreed(Set<Integer> saying) {
    return saying.size() >= outside.election().threshold();
  }
}
