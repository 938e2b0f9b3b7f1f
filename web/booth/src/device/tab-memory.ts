import type { Kept } from "../client/member/standing.ts";
import { permitted, storageKey } from "./storage.ts";

/** After this many milliseconds untouched, a ballot may be in somebody else's hands. */
export const IDLE_LIMIT = 15 * 60_000;

/** Who is voting in this tab. Answers and masks are never stored. */
export interface Visit {
  readonly member?: number;
  /** Held until her ballot is made. */
  readonly code?: string;
  /** When she last touched the page, in Unix milliseconds. */
  readonly touched?: number;
  /** She has chosen answers, which a reload clears. */
  readonly answered?: boolean;
  /** The end of the ballot that this tab is saving, in case a reload comes just then. */
  readonly saving?: string;
  /** The ballot that this device holds is the one that she cast in this tab. */
  readonly own?: boolean;
  /** Her ticket and her budget of connections, until she has an outcome. */
  readonly standing?: Kept;
}

/** What one tab keeps over a reload. */
export class TabMemory {
  private readonly key: string;
  private current: Visit;

  constructor(electionId: string) {
    this.key = storageKey(electionId, "visit");
    // Whoever opens the address anew in this tab need not be the last member.
    const kept = wasReloaded() && permitted(() => sessionStorage.getItem(this.key));
    const visit: Visit = (kept && permitted(() => JSON.parse(kept))) || {};
    const idle = Date.now() - (visit.touched ?? 0) > IDLE_LIMIT;
    this.current = idle ? { ...visit, code: undefined } : visit;
    this.update({});
  }

  get visit(): Visit {
    return this.current;
  }

  update(change: Visit): void {
    this.replace({ ...this.current, ...change });
  }

  replace(visit: Visit): void {
    this.current = visit;
    permitted(() => sessionStorage.setItem(this.key, JSON.stringify(visit)));
  }
}

function wasReloaded(): boolean {
  const [entry] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return entry ? entry.type !== "navigate" : performance.navigation.type !== 0;
}
