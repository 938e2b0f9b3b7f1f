// Specification, section 3: term 0x20, which lists the papers, sections and bands.
import { nth, Reader, times } from "../bytes.ts";
import type { Definition } from "../definition.ts";
import { demand } from "../fault.ts";

export type Band = {
  section: number;
  weight: number;
  members: number;
  spares: number;
  isPublic: boolean;
};

export type Layout = {
  /** The fewest ballots of a class in a group. */
  minimum: number;
  /** The quorum in weight, or 0. */
  quorum: bigint;
  /** Each paper's number of questions. */
  papers: number[];
  /** Each section's papers. */
  sections: number[][];
  bands: Band[];
};

export const totalWeight = (bands: Band[]) =>
  bands.reduce((s, band) => s + BigInt(band.weight) * BigInt(band.members + band.spares), 0n);

export const total = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);

export function readLayout({ layoutTerm, rules, members, spares, quorum }: Definition): Layout {
  if (!layoutTerm) {
    const bands = [{ section: 0, weight: 1, members, spares, isPublic: false }];
    return { minimum: 1, quorum: 0n, papers: [rules.length], sections: [[0]], bands };
  }
  const r = new Reader(layoutTerm);
  const minimum = r.number(4, "the fewest ballots in a group", 1);
  const inWeight = r.flag("the flag of a quorum in weight") ? r.u64("the quorum in weight") : null;
  const papers = times(r.number(2, "the number of papers", 1, 256), () =>
    r.number(2, "a paper's number of questions", 1),
  );
  const sections = readSections(r, papers.length);
  const bands = readBands(r, sections.length);
  r.end("the papers, sections and bands");

  demand(total(papers) === rules.length, "the papers do not add up to the questions");
  demand(new Set(sections.flat()).size === papers.length, "a paper is in no section");
  const peopled = new Set(bands.filter((band) => band.members > 0).map((band) => band.section));
  demand(peopled.size === sections.length, "a section has no member");
  demand(total(bands.map((b) => b.members)) === members, "the bands do not add up to the members");
  demand(total(bands.map((b) => b.spares)) === spares, "the bands do not add up to the spares");
  if (inWeight !== null) {
    demand(quorum === 0, "there is a quorum in ballots and one in weight");
    demand(
      1n <= inWeight && inWeight <= totalWeight(bands),
      "the quorum in weight is out of range",
    );
  }
  return { minimum, quorum: inWeight ?? 0n, papers, sections, bands };
}

function readSections(r: Reader, papers: number): number[][] {
  const names = new Set<string>();
  const sections = times(r.number(2, "the number of sections", 1, 4096), () => {
    names.add(r.text("a section's name", 1, 200));
    let paper = -1;
    return times(r.number(2, "a section's number of papers", 1), () => {
      paper = r.number(2, "a section's next paper", paper + 1, papers - 1);
      return paper;
    });
  });
  demand(names.size === sections.length, "two sections have one name");
  return sections;
}

function readBands(r: Reader, sections: number): Band[] {
  const bands = times(r.number(2, "the number of bands", 1), () => ({
    section: r.number(2, "a band's section", 0, sections - 1),
    weight: r.number(4, "a band's weight", 1),
    members: r.number(4, "a band's members"),
    spares: r.number(4, "a band's spares"),
    isPublic: r.flag("a band's flag"),
  }));
  const rise = (a: Band, b: Band) =>
    b.section - a.section || b.weight - a.weight || Number(b.isPublic) - Number(a.isPublic);
  for (const [k, band] of bands.entries()) {
    demand(band.members + band.spares > 0, "a band is empty");
    demand(k === 0 || rise(nth(bands, k - 1), band) > 0, "the bands are out of order");
  }
  return bands;
}
