import {
  FIRST_CONNECTION_GAP,
  LAST_CALL,
  LONGEST_CONNECTION_GAP,
  LONGEST_PROBE_GAP,
  MOST_PATIENCE,
  PROBE_MOVING,
  PROBE_STALLED,
  PURSE,
  PURSE_REFILL,
} from "../../protocol/casting-limits.ts";
import type { Ticket } from "../../protocol/line.ts";
import type { World } from "./world.ts";

/** A Standing as plain data. */
export interface Kept {
  readonly ticket?: Ticket;
  readonly connections: number;
  readonly notBefore: number;
  /** When her purse will be full again. */
  readonly fullAt: number;
  /** The sealers that she has tried since one last greeted her, in order. */
  readonly unanswered: number[];
  /** The replicas that have said that they are closed and have no ballot of hers. */
  readonly sayClosed: number[];
  readonly probeGap: number;
  readonly waitingSince?: number;
}

const FRESH: Kept = {
  connections: 0,
  notBefore: 0,
  fullAt: 0,
  unanswered: [],
  sayClosed: [],
  probeGap: PROBE_STALLED,
};

/** What a member keeps through a reload: her ticket, her budget, and how far she has got. */
export class Standing {
  private kept: Kept;

  /** `keep` hears of every change. An earlier release kept fewer fields. */
  constructor(
    kept: Partial<Kept> = {},
    private readonly keep: (kept: Kept) => void = () => {},
  ) {
    this.kept = { ...FRESH, ...kept };
  }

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

  get unanswered(): number[] {
    return this.kept.unanswered;
  }

  tries(sealer: number): void {
    this.change({ unanswered: [...this.unanswered, sealer] });
  }

  forgetTries(): void {
    this.change({ unanswered: [] });
  }

  get sayClosed(): number[] {
    return this.kept.sayClosed;
  }

  /** Each replica's first such word is free, since she needs f + 1 and voting is over. */
  saysClosed(replica: number): void {
    if (this.sayClosed.includes(replica)) return;
    const fullAt = this.kept.fullAt - PURSE_REFILL - PURSE_REFILL / 8;
    this.change({ sayClosed: [...this.sayClosed, replica], fullAt });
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

  /** When her purse next holds a connection, or the last call begins. */
  affordableAt(world: World): number {
    const [now, ends] = [world.now(), this.tooLateAt(world)];
    // Her clock may have been set back since.
    const latest = now + (PURSE + 1) * PURSE_REFILL;
    if (this.kept.fullAt > latest) this.change({ fullAt: latest });
    const refilled = this.kept.fullAt - (PURSE - 1) * PURSE_REFILL;
    return now < ends ? Math.min(refilled, ends - LAST_CALL) : refilled;
  }

  /** She takes a connection from her purse. The random part keeps a crowd from moving in step. */
  pay(world: World): void {
    const left = this.tooLateAt(world) - world.now();
    if (left > 0 && left <= LAST_CALL) return;
    const price = PURSE_REFILL + world.random(PURSE_REFILL / 8);
    this.change({ fullAt: Math.max(this.kept.fullAt, world.now()) + price });
  }

  /** The earliest time for her next try of a node. */
  notBefore(world: World): number {
    const latest = world.now() + LONGEST_CONNECTION_GAP;
    if (this.kept.notBefore > latest) this.change({ notBefore: latest });
    return Math.max(this.kept.notBefore, this.affordableAt(world));
  }

  /**
   * She tries a node. After a calm, the first `quick` tries need only be her patience apart, since
   * one of them is with an honest node.
   */
  spend(world: World, quick: number, patience: number): void {
    const now = world.now();
    this.pay(world);
    const calm = now - this.kept.notBefore >= LONGEST_CONNECTION_GAP;
    const connections = calm ? 1 : this.kept.connections + 1;
    let gap = patience;
    if (connections >= quick) {
      gap = Math.min(FIRST_CONNECTION_GAP * 2 ** (connections - quick), LONGEST_CONNECTION_GAP);
      const left = this.tooLateAt(world) - now;
      if (left > 0) gap = Math.min(gap, Math.max(FIRST_CONNECTION_GAP, left));
      gap -= world.random(Math.floor(gap / 4));
    }
    this.change({ connections, notBefore: now + gap });
  }

  /** Her last try brought one of the few answers that she must collect, so no gap follows it. */
  waiveGap(now: number): void {
    this.change({ connections: Math.max(0, this.kept.connections - 1), notBefore: now });
  }

  /** She has her ballot. Her gaps start afresh, and she can afford her sealer and f + 1 replicas. */
  renew(now: number, faults: number): void {
    // One more than those, for the random parts of their prices.
    const enough = now + (PURSE - faults - 3) * PURSE_REFILL;
    const fullAt = Math.min(this.kept.fullAt - PURSE_REFILL, enough);
    this.change({ fullAt, connections: 0, notBefore: now, probeGap: PROBE_STALLED });
  }

  /** How long she stays in a line before she tries another too. */
  probeGap(moving: boolean): number {
    return moving ? Math.max(this.kept.probeGap, PROBE_MOVING) : this.kept.probeGap;
  }

  probed(moving: boolean): void {
    this.change({ probeGap: Math.min(LONGEST_PROBE_GAP, 2 * this.probeGap(moving)) });
  }

  /** Only a ticket from before the deadline lets her start during the grace period. */
  private tooLateAt(world: World): number {
    const needsOne = !this.ticket || this.ticket.time >= world.deadline();
    return needsOne && world.now() < world.deadline() ? world.deadline() : world.votingEnds();
  }

  private change(change: Partial<Kept>): void {
    this.kept = { ...this.kept, ...change };
    this.keep(this.kept);
  }
}
