import type { Draw } from "../random.ts";
import { FIRST_GAP, LONGEST_GAP } from "./member-times.ts";
import { NEVER, type Peer } from "./try.ts";

/** It is plain data, which the tab stores as JSON. */
export interface RotationState {
  order: number[];
  /** For each organisation, the process of her last try there, until it has answered. */
  unanswered: Record<number, { process: number; wasLit: boolean }>;
  tries: number;
  triedAt: number;
  gap: number;
  isLastAnswered: boolean;
}

export function drawRotation(count: number, draw: Draw): RotationState {
  const order: number[] = [];
  for (let number = 1; number <= count; number++) order.splice(draw(number), 0, number);
  return { order, unanswered: {}, tries: 0, triedAt: 0, gap: 0, isLastAnswered: false };
}

/**
 * A member's random order of the authorities or of the replicas, and the least gaps between her
 * tries of them. So her cost is bounded whatever the nodes do, and however often she reloads.
 */
export class Rotation {
  /** The first `quick` tries need no gap, since one of them is with an honest node. */
  constructor(
    private readonly state: RotationState,
    private readonly quick: number,
  ) {}

  /** Those that suit her, the next first. */
  among(suits: (number: number) => boolean): number[] {
    return this.state.order.filter(suits);
  }

  putFirst(number: number): void {
    this.state.order = [number, ...this.among((other) => other !== number)];
  }

  /** The same, unless she is part of the way round, as after a reload. */
  offerFirst(number: number): void {
    if (this.state.tries === 0) this.putFirst(number);
  }

  putLast(numbers: number[]): void {
    const moves = (number: number) => numbers.includes(number);
    this.state.order = [...this.among((number) => !moves(number)), ...this.among(moves)];
  }

  /**
   * She tries that organisation, so it goes to the end of her order. This gives the index of the
   * process. It is her usual one, or the next after one that has not answered her. Lights pick a
   * process that runs, so with them she skips only the one that they picked last time. Without
   * them, each silent organisation moves her on by one, since the same process may be down at all.
   */
  turnTo(number: number, usual: number, isLit: boolean, processes: number): number {
    const last = this.state.unanswered[number];
    const skips = last && (!isLit || (last.wasLit && last.process === usual));
    const shift = isLit ? 0 : Object.keys(this.state.unanswered).length;
    const process = (skips ? last.process + 1 : usual + shift) % processes;
    this.turnToChosen({ number, index: process }, isLit);
    return process;
  }

  /** The same for a process that she has chosen herself. */
  turnToChosen({ number, index }: Omit<Peer, "isAuthority">, isLit: boolean): void {
    this.putLast([number]);
    this.state.unanswered[number] = { process: index, wasLit: isLit };
    this.state.isLastAnswered = false;
  }

  /** Whether she has tried that organisation, and has had no word since. */
  isUnanswered(number: number): boolean {
    return number in this.state.unanswered;
  }

  /** A try that had no answer at all costs her `unansweredGap` at most. */
  nextTryAt(unansweredGap = NEVER): number {
    const { triedAt, gap, isLastAnswered } = this.state;
    return triedAt + (isLastAnswered ? gap : Math.min(gap, unansweredGap));
  }

  /** She makes a try. The gaps start afresh once she has let the longest pass unused. */
  spend(now: number, draw: Draw): void {
    const { state, quick } = this;
    state.tries = (now - this.nextTryAt() < LONGEST_GAP ? state.tries : 0) + 1;
    state.triedAt = now;
    const gap = Math.min(FIRST_GAP * 2 ** (state.tries - quick), LONGEST_GAP);
    state.gap = state.tries < quick ? 0 : gap - draw(Math.floor(gap / 8));
  }

  answeredBy(number: number): void {
    delete this.state.unanswered[number];
    this.state.isLastAnswered ||= this.state.order.at(-1) === number;
  }

  /** Whether her quick tries are spent, and one more. */
  get isPastQuick(): boolean {
    return this.state.tries > this.quick;
  }

  /** Her last try brought one of the few words that she must collect, so it does not count. */
  refund(): void {
    this.state.tries = Math.max(0, this.state.tries - 1);
    this.state.gap = 0;
  }

  startAfresh(): void {
    this.state.tries = 0;
    this.state.gap = 0;
  }
}
