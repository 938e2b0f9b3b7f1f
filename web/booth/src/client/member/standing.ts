import {
  FIRST_CONNECTION_GAP,
  LONGEST_ABSENCE,
  LONGEST_PROBE_GAP,
  MOST_PATIENCE,
  PROBE_MOVING,
  PROBE_STALLED,
} from "../../protocol/casting-limits.ts";
import type { Ticket } from "../../protocol/line.ts";
import type { World } from "./world.ts";

/** A Standing as plain data. */
export interface Kept {
  readonly ticket?: Ticket;
  readonly connections: number;
  readonly notBefore: number;
  readonly probeGap: number;
  readonly waitingSince?: number;
}

const FRESH: Kept = { connections: 0, notBefore: 0, probeGap: PROBE_STALLED };

/** What a member keeps through a reload: her ticket, her budget, and how long she has waited. */
export class Standing {
  /** `keep` hears of every change. */
  constructor(
    private kept = FRESH,
    private readonly keep: (kept: Kept) => void = () => {},
  ) {}

  get ticket(): Ticket | undefined {
    return this.kept.ticket;
  }

  /** Keeps the earliest ticket, and gives it. The world has checked that each is hers. */
  offer(offered: Ticket): Ticket {
    const { ticket } = this;
    if (ticket && ticket.time <= offered.time) return ticket;
    this.change({ ticket: offered });
    return offered;
  }

  /** She is waiting for her session or her receipt, if she was not already. */
  waits(now: number): void {
    this.change({ waitingSince: Math.min(this.kept.waitingSince ?? now, now) });
  }

  /** All is ready, and she has yet to press Cast. */
  rests(): void {
    this.change({ waitingSince: undefined });
  }

  /** The longer she has waited, the less another node could gain her, and the more she may lose. */
  patience(least: number, now: number): number {
    const waited = now - (this.kept.waitingSince ?? now);
    return Math.max(least, Math.min(Math.floor(waited / 4), MOST_PATIENCE));
  }

  /** The earliest time for her next connection. */
  notBefore(now: number): number {
    // Her clock may have been set back since.
    const latest = now + LONGEST_ABSENCE;
    if (this.kept.notBefore > latest) this.change({ notBefore: latest });
    return this.kept.notBefore;
  }

  /**
   * She makes a connection. The first `quick` need only be her patience apart, since one of them is
   * with an honest node.
   */
  spend(world: World, quick: number, patience: number): void {
    const now = world.now();
    // Each long calm pays one back.
    const calms = Math.trunc((now - this.kept.notBefore) / LONGEST_ABSENCE);
    const connections = Math.max(0, this.kept.connections - calms) + 1;
    let gap = patience;
    if (connections >= quick) {
      gap = Math.min(FIRST_CONNECTION_GAP * 2 ** (connections - quick), LONGEST_ABSENCE);
      const left = world.votingEnds() - now;
      if (left > 0) gap = Math.min(gap, Math.max(FIRST_CONNECTION_GAP, left));
      gap -= world.random(Math.floor(gap / 4));
    }
    this.change({ connections, notBefore: now + gap });
  }

  /** Her last connection brought one of the few answers that she must collect, so it was free. */
  refund(now: number): void {
    this.change({ connections: Math.max(0, this.kept.connections - 1), notBefore: now });
  }

  /** She has her ballot, and posting it has a budget of its own. */
  renew(now: number): void {
    this.change({ ...FRESH, notBefore: now });
  }

  /** How long she stays in a line before she tries another too. */
  probeGap(moving: boolean): number {
    return moving ? Math.max(this.kept.probeGap, PROBE_MOVING) : this.kept.probeGap;
  }

  probed(moving: boolean): void {
    this.change({ probeGap: Math.min(LONGEST_PROBE_GAP, 2 * this.probeGap(moving)) });
  }

  private change(change: Partial<Kept>): void {
    this.kept = { ...this.kept, ...change };
    this.keep(this.kept);
  }
}
