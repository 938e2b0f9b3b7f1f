import type { Reply } from "./network.ts";
import { afterBusy } from "./timing.ts";

/** How many milliseconds a server that queued her says to wait. */
export const turnIn = ({ hint }: Reply) => Math.min(Math.max(hint, 200), 5200);

/**
 * The refusals for overload that she has met, and how long she waits after them. A server that
 * queues her gives her a turn, so that members come back about as fast as it can serve them.
 */
export class Refusals {
  /** Whether a server has queued her. */
  queued = false;
  private left = 0;
  private readonly turns: number[] = [];

  constructor(private readonly threshold: number) {}

  /** Once she has been queued, every sealer is slow, and a hedge would only add to their load. */
  get patience(): number {
    return this.queued ? 4 : 1;
  }

  /** The pause after she leaves a busy sealer. The first t - 1 may be lying, so it starts short. */
  pauseAfter(refusal: Reply): number {
    this.left++;
    if (refusal.queued && this.turns.push(turnIn(refusal)) >= this.threshold) {
      return Math.min(...this.turns.slice(-this.threshold));
    }
    return afterBusy(this.left, this.left >= this.threshold ? refusal.hint : 0);
  }
}
