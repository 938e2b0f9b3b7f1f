// The figures that a count gives, and whether any ballots could give them. It needs no curve.
import { at, times } from "../protocol/bytes.ts";
import type { Manifest } from "../protocol/manifest.ts";
import { decide, type QuestionCount } from "../protocol/questions.ts";
import { questionsOf, total as sumOf } from "../protocol/sections.ts";
import { isCount } from "./network.ts";
import type { Group, Result } from "./result.ts";

/** Before version 3, an opening gives the counts only together with every ballot. */
export const hasOpenedSums = ({ format }: Manifest) => format.isCurrent;

/** Each question's figures. The page takes a question's total here alone, to show it and to check it. */
export function questionCounts(
  manifest: Manifest,
  { ballots, yes, weights }: Result | Group,
): QuestionCount[] {
  const { layout, sections, ballotsForQuorum } = manifest;
  const { total, cast } = weights ?? { total: ballots, cast: layout.rules.map(() => ballots) };
  const isQuorate = ballots >= ballotsForQuorum && total >= sections.weightForQuorum;
  return decide(layout, isQuorate, cast, yes);
}

/**
 * Whether some weight has so few ballots on a question that its figures can show how they voted.
 * The audit's `FewBallots` counts them. A published count has only sums, so this gives the audit's
 * answer where the sums prove it, and otherwise "unknown".
 */
export function fewBallots(
  manifest: Manifest,
  group: Group,
  q: number,
  spoilt: number,
): "few" | "enough" | "unknown" {
  const { sections, paperVoting } = manifest;
  const enough = Math.max(2, sections.minimum, paperVoting?.minimum ?? 0);
  const paper = sections.papers.findIndex((questions) => questions.includes(q));
  const own = new Set(group.sections);
  const asked = sections.bands
    .filter(({ section }) => own.size === 0 || own.has(section))
    .filter(({ section }) => at(sections.sections, section).papers.includes(paper));
  const weights = [...new Set(asked.map(({ weight }) => weight))].sort((a, b) => a - b);
  const [light, heavy] = weights;
  const cast = at(group.weights.cast, q) + spoilt;
  if (light === undefined || cast === 0) return "enough";
  if (Math.min(group.ballots, cast / light) < enough) return "few";
  if (heavy === undefined) return "enough";
  if (weights.length > 2 || cast !== group.weights.total) return "unknown";
  // Every ballot holds the question, so their number and their weight give two equations.
  const heavier = (cast - group.ballots * light) / (heavy - light);
  return [heavier, group.ballots - heavier].some((n) => 0 < n && n < enough) ? "few" : "enough";
}

/** Several counts as one, which names no section. */
export function added({ layout }: Manifest, parts: (Result | Group)[]): Group {
  const sum = (figure: (part: Result | Group) => number) =>
    parts.reduce((all, part) => all + figure(part), 0);
  return {
    sections: [],
    ballots: sum(({ ballots }) => ballots),
    yes: times(layout.answers, (answer) => sum(({ yes }) => at(yes, answer))),
    weights: {
      total: sum(({ ballots, weights }) => weights?.total ?? ballots),
      cast: layout.rules.map((_, q) => sum(({ ballots, weights }) => weights?.cast[q] ?? ballots)),
    },
  };
}

/** Whether any set of valid ballots could give these figures. Only an audit can tell that the log's do. */
export function isPossible(manifest: Manifest, result: Result): boolean {
  const { ballots, members, closeSize, yes, used } = result;
  const { layout, authorities, threshold, sections } = manifest;
  const isAuthority = (j: number) => isCount(j) && 1 <= j && j <= authorities.length;
  if (yes.length !== layout.answers || !yes.every(isCount)) return false;
  const groups = result.groups ?? [{ ...added(manifest, [result]), sections: [0] }];
  // Online, nothing is spoilt.
  const isWhole = ({ sections: own, weights }: Group) =>
    own
      .map((section) => questionsOf(sections, section))
      .reduce((common, next) => common.filter((q) => next.includes(q)))
      .every((q) => weights.cast[q] === weights.total);
  return (
    ballots <= members &&
    members <= manifest.rollSize - manifest.registrars &&
    ballots < closeSize &&
    used.every(isAuthority) &&
    new Set(used).size >= threshold &&
    groups.length > 0 &&
    sumOf(groups.map((group) => group.ballots)) === ballots &&
    arePossible(manifest, groups) &&
    groups.every(isWhole)
  );
}

/** Whether these groups are in order, share no section, and could each be of its sections' ballots. */
export function arePossible(manifest: Manifest, groups: Group[]): boolean {
  const rises = (numbers: number[]) => numbers.every((n, i) => n > (numbers[i - 1] ?? -1));
  const all = groups.flatMap(({ sections }) => sections);
  return (
    new Set(all).size === all.length &&
    all.every((section) => section < manifest.sections.sections.length) &&
    rises(groups.map(({ sections }) => sections[0] ?? -1)) &&
    groups.every((group) => rises(group.sections) && isPossibleGroup(manifest, group))
  );
}

function isPossibleGroup(manifest: Manifest, group: Group): boolean {
  const { layout, sections } = manifest;
  const { ballots, weights } = group;
  const own = new Set(group.sections);
  const bands = sections.bands.filter(({ section }) => own.has(section));
  const asked = new Set(group.sections.flatMap((section) => questionsOf(sections, section)));
  const addsUp = ({ votes, voting, abstain, table }: QuestionCount, q: number) => {
    const inRange = (table?.flat() ?? votes).every((count) => 0 <= count && count <= voting);
    const marks = sumOf(votes);
    const fit = table || (voting <= marks && marks <= voting * at(layout.rules, q).choose);
    return abstain >= 0 && inRange && fit;
  };
  return (
    ballots <= sumOf(bands.map(({ members, spares }) => members + spares)) &&
    bands.some(({ weight }) => ballots * weight <= weights.total) &&
    bands.some(({ weight }) => ballots * weight >= weights.total) &&
    weights.cast.every((cast, q) => cast <= (asked.has(q) ? weights.total : 0)) &&
    questionCounts(manifest, group).every(addsUp)
  );
}
