// Questions on which she gives every option a grade: a score, or a rank. Both count from 0.
// The last of such a question's answers is abstention.
import { at, times } from "./bytes.ts";
import type { Rule } from "./questions.ts";

const sum = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);

/** Each pair of options, the earlier first, in the order of their answers. */
const pairs = (options: number) =>
  times(options, (a) => times(options - a - 1, (i) => [a, a + 1 + i] as const)).flat();

const pairAnswer = (options: number, a: number, b: number) =>
  (a * (2 * options - a - 1)) / 2 + b - a - 1;

/** With no grades she abstains. */
export function gradedAnswers({ method, options, topScore }: Rule, grades: number[]): boolean[] {
  const marks =
    method === "score"
      ? options.flatMap((_, o) => times(topScore, (below) => grades[o] === below + 1))
      : pairs(options.length).map(([a, b]) => (grades[a] ?? 0) < (grades[b] ?? 0));
  return [...marks, grades.length === 0];
}

/** Each implied bit is 1, less each of some of the question's answers times its weight. */
export function gradedLimits(rule: Rule): { bit: number; weight: number }[][] {
  const [m, top] = [rule.options.length, rule.topScore];
  const abstention = { bit: gradedAnswers(rule, []).length - 1, weight: 1 };
  if (rule.method === "score") {
    return times(m, (o) => [...times(top, (i) => ({ bit: o * top + i, weight: 1 })), abstention]);
  }
  const pair = (a: number, b: number, weight = 1) => ({ bit: pairAnswer(m, a, b), weight });
  const noCycle = pairs(m).flatMap(([a, b]) =>
    times(m - b - 1, (i) => [pair(a, b), pair(b, b + 1 + i), pair(a, b + 1 + i, -1)]),
  );
  return [...times(m - 1, (a) => [pair(a, a + 1), abstention]), ...noCycle];
}

/** For each option: the weight that gave it each score, or that prefers it to each option. */
function tableOf({ method, options, topScore }: Rule, counts: number[], voting: number) {
  const m = options.length;
  return times(m, (a) => {
    if (method === "score") {
      const own = counts.slice(a * topScore, (a + 1) * topScore);
      return [voting - sum(own), ...own];
    }
    return times(m, (b) => {
      if (a === b) return 0;
      return a < b ? at(counts, pairAnswer(m, a, b)) : voting - at(counts, pairAnswer(m, b, a));
    });
  });
}

/** The strength of the strongest chain of pairwise wins from each option to each. */
function strongestPaths(table: number[][]): number[][] {
  let paths = table.map((row, a) => row.map((won, b) => (won > at(at(table, b), a) ? won : 0)));
  for (const via of table.keys()) {
    const onward = at(paths, via);
    paths = paths.map((row) =>
      row.map((direct, b) => Math.max(direct, Math.min(at(row, via), at(onward, b)))),
    );
  }
  return paths;
}

/** From the count of each of its answers, and the weight cast on it. */
export function gradedCount(rule: Rule, counts: number[], cast: number) {
  const abstain = at(counts, counts.length - 1);
  const voting = cast - abstain;
  const table = tableOf(rule, counts, voting);
  const points = table.map((row) => sum(rule.method === "score" ? row.map((n, s) => n * s) : row));
  const paths = rule.method === "schulze" ? strongestPaths(table) : undefined;
  const beats = (a: number, b: number) =>
    paths ? at(at(paths, a), b) > at(at(paths, b), a) : at(points, a) > at(points, b);
  const wins = table.map((_, a) => table.filter((_, b) => beats(a, b)).length);
  const decisions = wins.map((beaten, a) => {
    if (table.length - beaten <= rule.choose) return "carried" as const;
    const ahead = table.filter((_, b) => beats(b, a)).length;
    return ahead < rule.choose ? ("tied" as const) : ("lost" as const);
  });
  return { votes: paths ? wins : points, voting, abstain, decisions, table };
}
