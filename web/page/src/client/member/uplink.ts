import { MOST_PATIENCE, SLOWEST_UPLINK, UPLOAD_SLACK } from "../../protocol/casting-limits.ts";
import { NEVER } from "./ask.ts";
import type { Place } from "./errand.ts";

/**
 * Keeps the copies of a large ballot from crowding each other out. She cannot see how much of one
 * has left. So once her posts have gone unheard for a while, she takes her link to be slow. From
 * then on she posts only to a node that has just answered a small request, and gives that copy the
 * link to itself.
 */
export class Uplink {
  isSlow = false;
  private readonly uploadMs: number;
  private unheardSince = NEVER;
  private sending: Place | undefined;
  private sendsUntil = 0;

  constructor(ballotBytes: number) {
    this.uploadMs = Math.floor(ballotBytes / SLOWEST_UPLINK);
  }

  posted(now: number): void {
    this.unheardSince = Math.min(this.unheardSince, now);
  }

  /** A copy arrived at this time, if ever. */
  heard(at: number): void {
    if (at !== NEVER && at >= this.unheardSince) this.unheardSince = NEVER;
  }

  /** When she takes the link to be slow. */
  get slowAt(): number {
    return !this.isSlow && this.uploadMs > UPLOAD_SLACK ? this.unheardSince + MOST_PATIENCE : NEVER;
  }

  giveTo(place: Place, now: number): void {
    this.sending = place;
    this.sendsUntil = now + this.uploadMs + UPLOAD_SLACK;
  }

  /** Until when a copy has the link to itself, or 0. */
  get takenUntil(): number {
    return this.sending?.ask && this.sending.heldSince === NEVER ? this.sendsUntil : 0;
  }
}
