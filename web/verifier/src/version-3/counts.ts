// Specification, section 7: the counts. They come from a hint or a search, and are checked either way.
import { packLane, unpackLane } from "../algebra.ts";
import { nth, Point, times } from "../bytes.ts";
import type { Help, NoResult } from "../protocol.ts";
import { total } from "./layout.ts";
import type { Lane } from "./parameters.ts";
import { type Axis, Search, sizeOf } from "./search.ts";

/** The most steps that a search may need. 4.2 million ballots of 18 answers need 27 million. */
const REACH = 2 ** 27;

const HOW_TO_HINT =
  "Give the published result as a hint, with --hint FILE or as the file `result` in the record's folder";

/** One lane of one group. `cast` has the number of its paper's ballots of each weight. */
export type Cell = { group: number; lane: Lane; cast: Map<number, number>; Total: Point };

export const weightOf = (cast: Cell["cast"]) =>
  total([...cast].map(([weight, ballots]) => weight * ballots));

function areRight(counts: unknown[], { lane, cast, Total }: Cell, b: number): counts is number[] {
  const most = weightOf(cast);
  const inRange = (count: unknown): count is number =>
    typeof count === "number" && Number.isInteger(count) && 0 <= count && count <= most;
  return (
    counts.length === lane.digits &&
    counts.every(inRange) &&
    Point.BASE.multiplyUnsafe(packLane(counts.map(BigInt), b)).equals(Total)
  );
}

/** What a result of any shape says of a cell: as its group's counts, and as the election's. */
function hinted(hint: unknown, { group, lane }: Cell): unknown[][] {
  const result = hint as { yes?: unknown; groups?: ({ yes?: unknown } | null)[] } | null;
  return [result?.groups?.[group]?.yes, result?.yes]
    .filter(Array.isArray)
    .map((yes) => yes.slice(lane.first, lane.first + lane.digits));
}

/** A count is at most the weight cast, and is a sum of ballots' weights. The tighter bound is taken. */
function spaceOf({ lane, cast }: Cell, b: number): Axis[] {
  const byUnit = [{ step: 1, size: weightOf(cast) + 1 }];
  const byBallot = [...cast].map(([weight, ballots]) => ({ step: weight, size: ballots + 1 }));
  const count = sizeOf(byBallot) < sizeOf(byUnit) ? byBallot : byUnit;
  return times(lane.digits, (digit) =>
    count.map(({ step, size }) => ({ step: step * 2 ** (b * digit), size })),
  ).flat();
}

/** The right counts of each cell. */
export function findCounts(cells: Cell[], b: number, help: Help): number[][] | NoResult {
  const found = new Map<Cell, number[]>();
  const offer = (cell: Cell, counts: unknown[]) => {
    if (!found.has(cell) && areRight(counts, cell, b)) found.set(cell, counts);
  };
  for (const cell of cells) {
    for (const counts of help.hints.flatMap((hint) => hinted(hint, cell))) offer(cell, counts);
  }

  const bySpace = new Map<string, Cell[]>();
  for (const cell of cells.filter((each) => !found.has(each))) {
    const key = JSON.stringify(spaceOf(cell, b));
    bySpace.set(key, [...(bySpace.get(key) ?? []), cell]);
  }
  const searches = [...bySpace.values()].map((alike) => {
    const targets = alike.map(({ Total }) => Total);
    return { alike, search: new Search(spaceOf(nth(alike, 0), b), targets) };
  });
  const most = total(searches.map(({ search }) => search.most));
  if (most > REACH) {
    return {
      noResult: `no hint has the right counts, and a search is beyond reach. ${HOW_TO_HINT}`,
    };
  }

  let steps = 0;
  for (const { alike, search } of searches) {
    const values = search.run((more) => {
      steps += more;
      help.progress?.(steps, most);
    });
    for (const [k, cell] of alike.entries()) {
      const value = nth(values, k);
      if (value !== null) offer(cell, unpackLane(BigInt(value), b, cell.lane.digits));
    }
  }
  const counts = cells.flatMap((cell) => (found.has(cell) ? [found.get(cell) ?? []] : []));
  if (counts.length < cells.length)
    return { noResult: `the search found no counts. ${HOW_TO_HINT}` };
  return counts;
}
