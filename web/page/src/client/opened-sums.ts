// Compares published counts with the sums that the authorities signed into a log of version 3.
// Whether an opening is right for the ballots, only an audit can tell.
import { bytesToNumberLE, randomBytes } from "@noble/curves/utils.js";
import { at, type Bytes, Reader, times } from "../protocol/bytes.ts";
import { decodePoint, Point, publicSum, type Scalar, terms } from "../protocol/group.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { totalWeight } from "../protocol/sections.ts";
import { dot, evaluate, lagrange } from "../protocol/sharing.ts";

const CELLS_IN_PART = 1024;

/** Of each cell's random coefficient. Wrong counts pass once in 2^64 tries. */
const COEFFICIENT_BYTES = 8;

type Counted = { readonly sections: number[]; readonly yes: number[] };

/** `used` and `excluded` are the authorities that are said to have opened rightly, and wrongly. */
export function areOpened(
  manifest: Manifest,
  entries: Bytes[],
  groups: Counted[],
  used: number[],
  excluded: number[],
): boolean {
  const openings = entries
    .map((entry) => readOpening(manifest, entry))
    .filter(({ j }) => used.includes(j));
  return intoParts(groups.map((group) => cellsOf(manifest, group))).every((cells, part) => {
    const own = openings.filter((one) => one.part === part && one.cells.length === cells.length);
    const openers = [...new Set(own.map(({ j }) => j))]
      .sort((a, b) => Number(excluded.includes(a)) - Number(excluded.includes(b)))
      .slice(0, manifest.threshold);
    const mix = cells.map(() => bytesToNumberLE(randomBytes(COEFFICIENT_BYTES)));
    // An excluded authority may have posted a right opening as well.
    const shares = openers.map((opener) =>
      own
        .filter(({ j }) => j === opener)
        .map((one) => publicSum(...terms(mix, one.cells.map(decodePoint))))
        .map((mixed) => publicSum([lagrange(openers, opener, 0), mixed])),
    );
    const total = publicSum([dot(mix, cells), Point.BASE]);
    return openers.length === manifest.threshold && canMake(total, shares);
  });
}

/** Whether one point of each list adds up to the total. */
function canMake(total: Point, [first, ...rest]: Point[][]): boolean {
  return first ? first.some((share) => canMake(total.subtract(share), rest)) : total.is0();
}

function readOpening({ format }: Manifest, entry: Bytes) {
  const input = Reader.of(format.openingTag, entry);
  const j = input.u8();
  input.raw(8 + 32); // The head.
  return { j, part: input.u16(), cells: times(input.u16(), input.bytes32) };
}

/** A group's counts, packed into the lanes of its papers. */
function cellsOf({ sections, layout, answersPerLane }: Manifest, group: Counted): Scalar[] {
  const base = 1n << BigInt(totalWeight(sections).toString(2).length);
  const held = new Set(group.sections.flatMap((section) => at(sections.sections, section).papers));
  return sections.papers.flatMap((questions, paper) => {
    const first = at(questions, 0);
    const counts = group.yes
      .slice(at(layout.firstAnswers, first), layout.firstAnswers[first + questions.length])
      .map(BigInt);
    return times(held.has(paper) ? Math.ceil(counts.length / answersPerLane) : 0, (lane) =>
      evaluate(counts.slice(lane * answersPerLane, (lane + 1) * answersPerLane), base),
    );
  });
}

function intoParts(groups: Scalar[][]): Scalar[][] {
  const parts: Scalar[][] = [];
  for (const cells of groups) {
    const last = parts[parts.length - 1];
    if (last && last.length + cells.length <= CELLS_IN_PART) last.push(...cells);
    else parts.push([...cells]);
  }
  return parts;
}
