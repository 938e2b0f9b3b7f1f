// Specification, section 2: lanes, the shape of each section's ballot, and their limits.
import { generator, packLane, Sharing } from "../algebra.ts";
import { Bits } from "../bits.ts";
import { MAX_ENTRY_BYTES, nth, type Point, times } from "../bytes.ts";
import { demand } from "../fault.ts";
import { answersOf, Questions, type Rule } from "../questions.ts";
import { type Layout, total, totalWeight } from "./layout.ts";

const MAX_LANE_BITS = 52;
const MAX_LANES = 1000;
export const CELLS_IN_PART = 1024;

/** A lane has the election's answers from `first` on, one for each of its digits. */
export type Lane = { paper: number; first: number; digits: number };

/** A section's ballot. `lanes` has the election's number for each of its lanes, and `G` the generator. */
export type Shape = { questions: Questions; lanes: number[]; G: Point[] };

export class Parameters {
  /** The most escrow slots in a ballot. */
  readonly h: number;
  readonly b: number;
  /** The election's number of answers. */
  readonly answers: number;
  readonly lanes: Lane[] = [];
  readonly G: Point[];
  /** By section. */
  readonly shapes: Shape[];
  readonly mostParts: number;
  readonly bits: Bits;
  readonly sharing: Sharing;
  /** The index just past each band's members, and then past each band's spares. */
  private readonly ends: number[] = [];

  constructor(
    readonly n: number,
    readonly t: number,
    A: number,
    rules: Rule[],
    readonly layout: Layout,
  ) {
    const { bands, papers, sections } = layout;
    this.h = Math.min(t - 1, n - t);
    this.b = totalWeight(bands).toString(2).length;
    demand(A * this.b <= MAX_LANE_BITS, "a lane holds too many answers");
    demand(
      this.b <= 48 || rules.every((rule) => !rule.grading),
      "the weights are too large for points",
    );

    const unplaced = [...rules];
    const rulesOf = papers.map((count) => unplaced.splice(0, count));
    this.answers = 0;
    for (const [paper, own] of rulesOf.entries()) {
      for (let left = total(own.map(answersOf)); left > 0; left -= A) {
        const digits = Math.min(A, left);
        this.lanes.push({ paper, first: this.answers, digits });
        this.answers += digits;
      }
    }
    demand(this.lanes.length <= MAX_LANES, "the election has too many lanes");
    this.G = times(this.lanes.length, (l) => generator("G", 0, l));

    this.shapes = sections.map((own) => {
      const questions = new Questions(own.flatMap((paper) => nth(rulesOf, paper)));
      const lanes = this.lanesOf(own);
      demand(
        this.largest(questions.F, lanes.length) <= MAX_ENTRY_BYTES,
        "a ballot would be too long",
      );
      return { questions, lanes, G: lanes.map((l) => nth(this.G, l)) };
    });
    const cells = total(this.shapes.map(({ lanes }) => lanes.length));
    this.mostParts = Math.min(sections.length, 2 * Math.ceil(cells / CELLS_IN_PART));
    this.bits = new Bits(Math.max(...this.shapes.map(({ questions }) => questions.V)));
    this.sharing = new Sharing(n, t);
    for (const size of [
      ...bands.map((band) => band.members),
      ...bands.map((band) => band.spares),
    ]) {
      this.ends.push((this.ends.at(-1) ?? 0) + size);
    }
  }

  /** The band of a member's or a spare's index. */
  bandOf(index: number): number {
    return this.ends.findIndex((end) => index < end) % this.layout.bands.length;
  }

  shapeOf(band: number): Shape {
    return nth(this.shapes, nth(this.layout.bands, band).section);
  }

  /** The election's numbers for the lanes of these papers, ascending. */
  lanesOf(papers: number[]): number[] {
    const wanted = new Set(papers);
    return this.lanes.flatMap(({ paper }, l) => (wanted.has(paper) ? [l] : []));
  }

  pack({ lanes }: Shape, list: bigint[]): bigint[] {
    const unpacked = [...list];
    return lanes.map((l) => packLane(unpacked.splice(0, nth(this.lanes, l).digits), this.b));
  }

  private largest(F: number, L: number): number {
    const { n, t } = this;
    const esc = Math.min(1, this.h);
    return 359 + 32 * F + 113 * (n - esc) + esc + 32 * L * (n - t + 1) + esc * (64 * L + 96);
  }
}
