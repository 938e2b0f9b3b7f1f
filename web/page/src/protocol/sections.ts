// Papers, sections and bands: which questions each roll index answers, and with what weight.
import { at, check, type Reader, times } from "./bytes.ts";

export interface Section {
  /** Empty if the definition has no sections. */
  readonly name: string;
  readonly papers: number[];
}

export interface Band {
  readonly section: number;
  readonly weight: number;
  readonly members: number;
  readonly spares: number;
  /** The result may show how its members voted. */
  readonly isPublic: boolean;
}

export interface Sections {
  /** The fewest ballots that are opened by themselves. */
  readonly minimum: number;
  /** Each paper's questions, by their numbers in the election, which count from 0. */
  readonly papers: number[][];
  readonly sections: Section[];
  readonly bands: Band[];
  /** The weight that must be cast for any decision, or 0. */
  readonly weightForQuorum: number;
}

export const total = (numbers: number[]) => numbers.reduce((sum, number) => sum + number, 0);

/** `term` is the definition's, if it has one. */
export function readSections(
  questions: number,
  members: number,
  spares: number,
  term: Reader | undefined,
): Sections {
  const all = times(questions, (q) => q);
  if (!term) {
    const bands = [{ section: 0, weight: 1, members, spares, isPublic: false }];
    return {
      minimum: 1,
      papers: [all],
      sections: [{ name: "", papers: [0] }],
      bands,
      weightForQuorum: 0,
    };
  }
  const minimum = term.u32();
  const weightForQuorum = term.u8() === 1 ? term.u64() : 0;
  const sizes = times(term.u16(), term.u16);
  check(total(sizes) === questions, "the papers do not hold the questions");
  const papers = sizes.map((size) => all.splice(0, size));
  const sections = times(term.u16(), () => ({
    name: term.text(),
    papers: times(term.u16(), term.u16),
  }));
  const bands = times(term.u16(), () => ({
    section: term.u16(),
    weight: term.u32(),
    members: term.u32(),
    spares: term.u32(),
    isPublic: term.u8() === 1,
  }));
  const rises = (paper: number, i: number, own: number[]) =>
    (own[i - 1] ?? -1) < paper && paper < papers.length;
  check(
    sections.every((section) => section.papers.every(rises)) &&
      bands.every(({ section }) => section < sections.length),
    "a paper or a section is out of order or unknown",
  );
  check(
    total(bands.map((band) => band.members)) === members &&
      total(bands.map((band) => band.spares)) === spares,
    "the bands do not hold the roll",
  );
  return { minimum, papers, sections, bands, weightForQuorum };
}

/** Whether every ballot holds every question, and counts once. */
export const isUniform = ({ sections, bands }: Sections) =>
  sections.length === 1 && bands.every(({ weight }) => weight === 1);

export const totalWeight = ({ bands }: Sections) =>
  total(bands.map(({ weight, members, spares }) => weight * (members + spares)));

/**
 * Members' indexes go band by band, and then the spares' do. A registrar's index is past them all.
 * It gets the last band, so that the sealer, and not the page, refuses her code.
 */
export function bandOf({ bands }: Sections, index: number): Band {
  let end = 0;
  const runs = [...bands.map((band) => band.members), ...bands.map((band) => band.spares)];
  const run = runs.filter((length) => {
    end += length;
    return end <= index;
  }).length;
  return at(bands, Math.min(run, runs.length - 1) % bands.length);
}

export const isWeighted = ({ bands }: Sections) => bands.some(({ weight }) => weight > 1);

/** A section's questions, by their numbers in the election. */
export const questionsOf = ({ sections, papers }: Sections, section: number) =>
  at(sections, section).papers.flatMap((paper) => at(papers, paper));
