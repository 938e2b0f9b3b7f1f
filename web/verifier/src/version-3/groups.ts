// Specification, section 7: groups and parts.
import { nth } from "../bytes.ts";
import type { Layout } from "./layout.ts";
import { CELLS_IN_PART } from "./parameters.ts";

/** A class as one number, so that numbers have the classes' order. A weight is below 2^31. */
const classOf = (paper: number, weight: number) => paper * 2 ** 31 + weight;
const paperOf = (ofClass: number) => Math.floor(ofClass / 2 ** 31);

/** `classes` has the number of ballots in each class that has any. */
type Merging = { sections: number[]; papers: Set<number>; classes: Map<number, number> };

const ascending = (numbers: Iterable<number>) => [...numbers].sort((a, b) => a - b);

function addTo({ classes }: Merging, ofClass: number, ballots: number): void {
  classes.set(ofClass, (classes.get(ofClass) ?? 0) + ballots);
}

/** Each group's sections, given the number of ballots in each band. */
export function mergeSections({ minimum, sections, bands }: Layout, ballots: number[]): number[][] {
  const groups: Merging[] = [];
  // Bands rise by section.
  for (const [band, { section, weight, isPublic }] of bands.entries()) {
    if (nth(ballots, band) === 0) continue;
    const papers = nth(sections, section);
    if (groups.at(-1)?.sections[0] !== section) {
      groups.push({ sections: [section], papers: new Set(papers), classes: new Map() });
    }
    for (const paper of isPublic ? [] : papers) {
      addTo(nth(groups, groups.length - 1), classOf(paper, weight), nth(ballots, band));
    }
  }
  if (groups.length === 0) return [[...sections.keys()]];

  // A merge gives no other group a thin class or a partner, so those before it stay settled.
  for (let g = 0; g < groups.length; ) {
    const partner = firstPartner(groups, g, minimum);
    if (partner === undefined) g++;
    else {
      const gone = nth(groups.splice(Math.max(g, partner), 1), 0);
      g = Math.min(g, partner);
      const kept = nth(groups, g);
      kept.sections = ascending([...kept.sections, ...gone.sections]);
      for (const paper of gone.papers) kept.papers.add(paper);
      for (const [ofClass, count] of gone.classes) addTo(kept, ofClass, count);
    }
  }
  return groups.map((group) => group.sections);
}

/** The partner of the first class of group `g` that is thin and has one. */
function firstPartner(groups: Merging[], g: number, minimum: number): number | undefined {
  const thin = [...nth(groups, g).classes].filter(([, count]) => count < minimum);
  for (const ofClass of ascending(thin.map(([each]) => each))) {
    const others = [...groups.keys()].filter(
      (k) => k !== g && nth(groups, k).papers.has(paperOf(ofClass)),
    );
    const held = (k: number) => nth(groups, k).classes.get(ofClass) ?? Number.POSITIVE_INFINITY;
    // If none has a ballot of the class they all tie, and the first is taken.
    if (others.length > 0) return others.reduce((best, k) => (held(k) < held(best) ? k : best));
  }
  return undefined;
}

export function intoParts<Group extends { lanes: unknown[] }>(groups: Group[]): Group[][] {
  const parts: Group[][] = [];
  let room = 0;
  for (const group of groups) {
    if (group.lanes.length > room) {
      parts.push([]);
      room = CELLS_IN_PART;
    }
    nth(parts, parts.length - 1).push(group);
    room -= group.lanes.length;
  }
  return parts;
}
