// What one member's ballot holds: her section's questions, their bits and their lanes.
import { at, times } from "./bytes.ts";
import type { Manifest } from "./manifest.ts";
import { type Layout, layoutOf } from "./questions.ts";
import { bandOf, questionsOf, totalWeight } from "./sections.ts";

interface Lane {
  /** The election's number for it. */
  readonly number: number;
  /** It packs her answers from this one, and up to but not including that one. */
  readonly from: number;
  readonly to: number;
}

export interface Shape {
  /** By their numbers in the election, which count from 0. */
  readonly questions: number[];
  /** Of those questions alone. */
  readonly layout: Layout;
  readonly lanes: Lane[];
  /** b. */
  readonly countBits: number;
}

export function shapeOf(manifest: Manifest, member: number): Shape {
  const { sections, answersPerLane, format, rollSize } = manifest;
  const layoutFor = (questions: number[]) =>
    layoutOf(questions.map((q) => at(manifest.layout.rules, q)));
  const { section } = bandOf(sections, member);
  const hers = at(sections.sections, section).papers;
  const lanes: Lane[] = [];
  let [firstLane, firstAnswer] = [0, 0];
  for (const [paper, questions] of sections.papers.entries()) {
    const { answers } = layoutFor(questions);
    const count = Math.ceil(answers / answersPerLane);
    if (hers.includes(paper)) {
      const start = (l: number) => firstAnswer + Math.min(answers, l * answersPerLane);
      lanes.push(
        ...times(count, (l) => ({ number: firstLane + l, from: start(l), to: start(l + 1) })),
      );
      firstAnswer += answers;
    }
    firstLane += count;
  }
  const questions = questionsOf(sections, section);
  const countBits = format.countLimit(rollSize, totalWeight(sections)).toString(2).length;
  return { questions, layout: layoutFor(questions), lanes, countBits };
}
