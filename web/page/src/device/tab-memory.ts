import type { Arrival, KeptState } from "../client/visit/kept.ts";
import { entry, replaceEntry } from "./address.ts";
import { permitted, storageKey } from "./storage.ts";

/** After this many milliseconds untouched, a ballot may be in somebody else's hands. */
const IDLE_LIMIT = 15 * 60_000;

/**
 * Who is voting in this tab. A browser writes this to its disk and never erases it there, so it has
 * no answers, no masks and no typed code.
 */
export interface Visit {
  readonly member?: number;
  /** Only a code that came in a link, which is in the browser's history too. Until her ballot is made. */
  readonly code?: string;
  /** When she last touched the page, in Unix milliseconds. */
  readonly touched?: number;
  /** Her last Leave in any tab that this one has outlived. A later one hides her. */
  readonly lastLeave?: number;
  /** She has chosen answers, which a reload clears. */
  readonly answered?: boolean;
  /** The ballot that she cast in this tab, in hex. */
  readonly made?: string;
  /** Somebody else may be here, so nothing is shown of her until a code is given. */
  readonly away?: boolean;
  /** Her ticket, her place in line and the pace of her tries, until she has an outcome. */
  readonly kept?: KeptState;
}

/** By election and member. */
type Arrivals = Record<string, Arrival | undefined>;

/** What one tab keeps over a reload. Every page makes one as it starts, whichever view it shows. */
export class TabMemory {
  private readonly key: string;
  private current: Visit;
  private readonly arrivals: Arrivals = { ...entry()?.arrivals };

  constructor(electionId: string) {
    this.key = storageKey(electionId, "visit");
    const kept = permitted(() => JSON.parse(sessionStorage.getItem(this.key) ?? ""));
    this.current = kept ?? entry()?.visit ?? {};
    // Whoever opens the address anew in this tab, or presses Back, need not be the last member.
    if (!wasReloaded()) this.stepAway();
    this.dropCodeIfIdle();
    window.addEventListener("popstate", () => this.update({}));
    // The browser may keep this whole page, and show it to whoever presses Back.
    window.addEventListener("pagehide", ({ persisted }) => persisted && this.stepAway());
    window.addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  }

  get isIdle(): boolean {
    return Date.now() - (this.current.touched ?? 0) > IDLE_LIMIT;
  }

  dropCodeIfIdle(): void {
    if (this.isIdle && this.current.code !== undefined) this.update({ code: undefined });
  }

  get visit(): Visit {
    return this.current;
  }

  /** Only where storage is refused, since the visit and the saved ballots have it otherwise. */
  arrivalOf(member: number): Arrival | undefined {
    return this.arrivals[`${this.key}/${member}`];
  }

  stepAway(): void {
    if (this.current.member !== undefined) this.update({ code: undefined, away: true });
  }

  update(change: Visit): void {
    this.replace({ ...this.current, ...change });
  }

  replace(visit: Visit): void {
    this.current = visit;
    try {
      sessionStorage.setItem(this.key, JSON.stringify(visit));
    } catch {
      const hers = `${this.key}/${visit.member}`;
      const known = { ...this.arrivals[hers], ...visit.kept };
      if (visit.made) delete this.arrivals[hers];
      else if (known.ticket || known.since)
        this.arrivals[hers] = { ticket: known.ticket, since: known.since };
      keepInHistory(visit, this.arrivals);
    }
  }
}

/** All that outlasts a reload where storage is refused, lest she make a second ballot, be late or lose her place. */
function keepInHistory({ member, made, away }: Visit, arrivals: Arrivals): void {
  const visit = made === undefined ? undefined : { member, made, away };
  const kept = [entry()?.visit, entry()?.arrivals ?? {}];
  if (JSON.stringify([visit, arrivals]) === JSON.stringify(kept)) return;
  permitted(() => replaceEntry({ ...entry(), visit, arrivals }));
}

export function wasReloaded(): boolean {
  const [load] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return load ? load.type === "reload" : performance.navigation.type === 1;
}
