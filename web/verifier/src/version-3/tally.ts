// Specification, section 7: which openings are used, and the result that they give.
import { lagrange } from "../algebra.ts";
import { type Bytes, nth, type Point, type Reader, times } from "../bytes.ts";
import { evaluate, type Term } from "../equations.ts";
import type { Counts, GroupCounts, Help, NoResult, Tally } from "../protocol.ts";
import type { Context } from "./ballot.ts";
import { type Cell, findCounts, weightOf } from "./counts.ts";
import { intoParts, mergeSections } from "./groups.ts";
import { total } from "./layout.ts";
import { proofHolds, readOpening } from "./opening.ts";
import { BandSums, type Sums } from "./sums.ts";

type Group = {
  sections: number[];
  bands: number[];
  lanes: number[];
  /** For each of the election's papers, the number of this group's ballots of each weight. */
  cast: Map<number, number>[];
};

/** `openers` has the cells of the first t authorities with a right opening, in log order. */
type Part = { groups: Group[]; openers: Map<number, Point[]> };

export class TallyOfPoints implements Tally<Sums> {
  private readonly sums = new BandSums();
  /** Fixed at the first opening, which follows the last ballot. */
  private parts: Part[] | undefined;

  /** `listed` says whether the definition lists sections. */
  constructor(
    private readonly context: Context,
    private readonly listed: boolean,
  ) {}

  add(sums: Sums): void {
    this.sums.add(sums);
  }

  readOpening(r: Reader, j: number): (head: Bytes) => boolean {
    const p = this.context.parameters;
    const opening = readOpening(r, j, p);
    return (head) => {
      this.parts ??= intoParts(this.groups()).map((groups) => ({ groups, openers: new Map() }));
      const part = this.parts[opening.part];
      if (part?.groups.flatMap(({ lanes }) => lanes).length !== opening.cells.length) return false;
      const sums = part.groups.map((group) => ({ ...group, ...this.sums.ofGroup(p, j, group) }));
      if (!proofHolds(this.context, opening, head, sums)) return false;
      const cells = opening.cells.map(({ point }) => point);
      if (part.openers.size < p.t && !part.openers.has(j)) part.openers.set(j, cells);
      return true;
    };
  }

  counts(help: Help): Counts | NoResult | null {
    const { t, b, answers, layout } = this.context.parameters;
    if (!this.parts?.every(({ openers }) => openers.size === t)) return null;
    const all = this.parts.flatMap((part) => part.groups);
    const cells = this.parts.flatMap((part) => this.cells(part, all));
    const found = findCounts(cells, b, help);
    if ("noResult" in found) return found;

    const groups = all.map(
      (group): GroupCounts => ({
        sections: group.sections,
        turnout: this.turnout(group),
        yes: times(answers, () => 0),
      }),
    );
    for (const [k, { group, lane }] of cells.entries()) {
      nth(groups, group).yes.splice(lane.first, lane.digits, ...nth(found, k));
    }
    const overall = (of: (group: GroupCounts) => number) => total(groups.map(of));
    return {
      yes: times(answers, (q) => overall(({ yes }) => nth(yes, q))),
      cast: layout.papers.flatMap((questions, paper) =>
        Array<number>(questions).fill(overall(({ turnout }) => nth(turnout.cast, paper))),
      ),
      tooLight: overall(({ turnout }) => turnout.weight) < layout.quorum,
      used: [...new Set(this.parts.flatMap(({ openers }) => [...openers.keys()]))],
      ...(this.listed && { groups }),
    };
  }

  private groups(): Group[] {
    const p = this.context.parameters;
    const { layout } = p;
    const ballots = layout.bands.map((_, band) => this.sums.ballots(band));
    return mergeSections(layout, ballots).map((sections) => {
      const own = new Set(sections);
      const bands = layout.bands.flatMap(({ section }, band) => (own.has(section) ? [band] : []));
      const cast = layout.papers.map(() => new Map<number, number>());
      for (const band of bands) {
        const { section, weight } = nth(layout.bands, band);
        for (const paper of nth(layout.sections, section)) {
          nth(cast, paper).set(weight, (nth(cast, paper).get(weight) ?? 0) + nth(ballots, band));
        }
      }
      const lanes = p.lanesOf(sections.flatMap((section) => nth(layout.sections, section)));
      return { sections, bands, lanes, cast };
    });
  }

  private turnout({ bands, cast }: Group): GroupCounts["turnout"] {
    const weight = (band: number) => nth(this.context.parameters.layout.bands, band).weight;
    return {
      ballots: total(bands.map((band) => this.sums.ballots(band))),
      weight: total(bands.map((band) => this.sums.ballots(band) * weight(band))),
      cast: cast.map(weightOf),
    };
  }

  private cells({ groups, openers }: Part, all: Group[]): Cell[] {
    const used = [...openers.keys()];
    const shares = [...openers].map(([j, Open]) => ({ factor: lagrange(used, j, 0), Open }));
    return groups
      .flatMap((group) =>
        group.lanes.map((l) => ({ group, lane: nth(this.context.parameters.lanes, l) })),
      )
      .map(({ group, lane }, k) => ({
        group: all.indexOf(group),
        lane,
        cast: nth(group.cast, lane.paper),
        Total: evaluate(shares.map(({ factor, Open }): Term => [factor, nth(Open, k)])),
      }));
  }
}
