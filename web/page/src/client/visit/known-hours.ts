import type { LightView } from "../../protocol/lights/light-view.ts";
import type { Ticket } from "../../protocol/line.ts";
import type { Kept } from "./kept.ts";
import { LAST_MINUTE, TICKET_MARGIN } from "./member-times.ts";
import type { Surroundings } from "./surroundings.ts";
import { NEVER } from "./try.ts";

/**
 * What a member knows of the opening and the deadline. She is told that she is early or late only
 * on the word of t authorities. Her own clock and the lights' may each be wrong, so she fetches her
 * ticket as soon as either says that it is time.
 */
export class KnownHours {
  seemsClosed = false;
  /** How long before the deadline she wants a ticket. It is random, to spread the hellos. */
  private readonly ticketLead: number;
  private readonly sayEarly = new Set<number>();
  private readonly sayLate = new Set<number>();
  private deadline: number;
  private hasOpened = false;

  constructor(
    private readonly outside: Surroundings,
    private readonly kept: Kept,
    private readonly lights: LightView,
  ) {
    this.ticketLead = TICKET_MARGIN + outside.draw(LAST_MINUTE - TICKET_MARGIN);
    this.deadline = outside.deadline();
  }

  sawLights(now: number): void {
    const { lights } = this;
    this.extendTo(lights.deadline(this.deadline, now));
    this.seemsClosed = lights.isFresh(now)
      ? lights.isClosed(now)
      : this.msLeft(now) + this.outside.election.grace <= 0;
  }

  private extendTo(later: number): void {
    if (later <= this.deadline) return;
    this.deadline = later;
    this.sayLate.clear();
  }

  /** Keeps the ticket, and says whether it is a new word that she is out of hours. */
  ticketed(ticket: Ticket, now: number): boolean {
    this.extendTo(this.outside.deadline());
    this.kept.offer(ticket);
    this.hasOpened ||= Math.max(ticket.time, now) >= this.outside.election.opens;
    return this.hasOpened
      ? !this.cameInTime && this.refusedBy(ticket.authority, false)
      : this.refusedBy(ticket.authority, true);
  }

  /** Notes an authority's word that she is early or else late, and says whether that is new. */
  refusedBy(authority: number, early: boolean): boolean {
    const saying = early ? this.sayEarly : this.sayLate;
    const isNew = !saying.has(authority);
    if (this.isAgreed(saying.add(authority))) {
      this.outside.delayed(early ? "AUTHORITIES_SAY_EARLY" : "AUTHORITIES_SAY_CLOSED", -1);
    }
    return isNew;
  }

  /** Whether a reader needs a hello: for a ticket, for a second opinion, or for the close. */
  wantsHello(now: number): boolean {
    const mayBeEarly = !this.hasOpened && this.sayEarly.size > 0 && !this.isAgreed(this.sayEarly);
    return (
      this.seemsClosed || mayBeEarly || (this.needsTicket(now) && !this.isAgreed(this.sayLate))
    );
  }

  needsTicket(now: number): boolean {
    return !this.cameInTime && (this.msLeft(now) <= this.ticketLead || this.sayLate.size > 0);
  }

  /** When `needsTicket` becomes true, if it is yet to. */
  ticketAt(now: number): number {
    if (this.cameInTime || this.needsTicket(now)) return NEVER;
    return now + this.msLeft(now) - this.ticketLead;
  }

  /** Whether t authorities have said that she is early or late. */
  get isRefused(): boolean {
    return this.isAgreed(this.sayEarly) || this.isAgreed(this.sayLate);
  }

  /** Until the deadline, by whichever clock is ahead. */
  msLeft(now: number): number {
    return this.deadline - Math.max(now, this.lights.time(now) ?? now);
  }

  /** Whether the lights were made in the last minute or after it, and so are no replay of others. */
  areLightsOfLastMinute(now: number): boolean {
    return (this.lights.time(now) ?? 0) >= this.deadline - LAST_MINUTE;
  }

  private get cameInTime(): boolean {
    return (this.kept.state.ticket?.time ?? NEVER) < this.deadline;
  }

  private isAgreed(saying: Set<number>): boolean {
    return saying.size >= this.outside.election.threshold;
  }
}
