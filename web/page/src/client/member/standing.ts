import {
  FIRST_CONNECTION_GAP,
  LONGEST_CONNECTION_GAP,
  MOST_PATIENCE,
} from "../../protocol/casting-limits.ts";
import type { Ticket } from "../../protocol/line.ts";
import type { World } from "./world.ts";

/** A Standing as plain data. */
export interface Kept {
  readonly ticket?: Ticket;
  readonly connections: number;
  readonly notBefore: number;
  /** How long before its time she made her last try. */
  readonly early: number;
  /** The sealers that she has tried since one last greeted her, in order. */
  readonly unanswered: number[];
  /** The replicas that she has asked, the latest last. After a reload she goes on with others. */
  readonly askedReplicas: number[];
  /** The replicas that have said that they are closed and have no ballot of hers. */
  readonly sayClosed: number[];
  readonly waitingSince?: number;
}

const FRESH: Kept = {
  connections: 0,
  notBefore: 0,
  early: 0,
  unanswered: [],
  askedReplicas: [],
  sayClosed: [],
};

/** What a member keeps through a reload: her ticket, the pace of her tries, and how far she has got. */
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

  get askedReplicas(): number[] {
    return this.kept.askedReplicas;
  }

  asks(replica: number): void {
    this.change({ askedReplicas: [...this.askedReplicas.filter((r) => r !== replica), replica] });
  }

  get sayClosed(): number[] {
    return this.kept.sayClosed;
  }

  saysClosed(replica: number): void {
    if (!this.sayClosed.includes(replica)) this.change({ sayClosed: [...this.sayClosed, replica] });
  }

  /** She is waiting for her session or her receipt, if she was not already. */
  waits(now: number): void {
    this.change({ waitingSince: Math.min(this.kept.waitingSince ?? now, now) });
  }

  get isWaiting(): boolean {
    return this.kept.waitingSince !== undefined;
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

  /** When the gap after her last try ends. */
  notBefore(world: World): number {
    const latest = world.now() + LONGEST_CONNECTION_GAP;
    if (this.kept.notBefore > latest) this.change({ notBefore: latest });
    return this.kept.notBefore;
  }

  /** The earliest time for her next try of a node. An early try does not hasten the next. */
  nextTryAt(world: World): number {
    return this.notBefore(world) + this.kept.early;
  }

  /** What she owes stays short of a calm, however often she reloads. */
  wasEarly(by: number): void {
    this.change({
      early: Math.max(0, Math.min(by, LONGEST_CONNECTION_GAP - FIRST_CONNECTION_GAP)),
    });
  }

  /** Her tries since the last calm. */
  recentTries(now: number): number {
    return now - this.kept.notBefore < LONGEST_CONNECTION_GAP ? this.kept.connections : 0;
  }

  /**
   * She tries a node. After a calm, the first `quick` tries need only be her patience apart, since
   * one of them is with an honest node.
   */
  spend(world: World, quick: number, patience: number): void {
    const now = world.now();
    const connections = this.recentTries(now) + 1;
    let gap = patience;
    if (connections >= quick) {
      gap = Math.min(FIRST_CONNECTION_GAP * 2 ** (connections - quick), LONGEST_CONNECTION_GAP);
      gap -= world.random(Math.floor(gap / 8));
    }
    this.change({ connections, notBefore: now + gap, early: 0 });
  }

  /** Her last try brought one of the few answers that she must collect, so no gap follows it. */
  waiveGap(now: number): void {
    this.renew(now, Math.max(0, this.kept.connections - 1));
  }

  /** Her next try may come now, and counts towards her pace like any other. */
  endGap(now: number): void {
    if (now < this.kept.notBefore + this.kept.early) this.renew(now, this.kept.connections);
  }

  /** Her gaps start afresh, as if she had made so many tries. */
  renew(now: number, tries: number): void {
    this.change({ connections: tries, notBefore: now, early: 0 });
  }

  private change(change: Partial<Kept>): void {
    this.kept = { ...this.kept, ...change };
    this.keep(this.kept);
  }
}
