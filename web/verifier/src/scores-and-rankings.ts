// Specification, sections 2 and 7: the bits and the winners of scored and ranked questions.
import { nth, times } from "./bytes.ts";

/** `m` options and `k` places. `top` is the highest score. */
export type Graded = { m: number; k: number; grading: Grading };
export type Grading = { method: "score"; top: number } | { method: "borda" | "schulze" };

/** The last is abstention. */
export const gradedAnswers = ({ m, grading }: Graded) =>
  1 + (grading.method === "score" ? m * grading.top : (m * (m - 1)) / 2);

/** Each option's answers: one for each score from 1, or one for each later option. */
function byOption<T>({ m, grading }: Graded, answers: T[]): T[][] {
  const unread = [...answers];
  return times(m, (a) => unread.splice(0, grading.method === "score" ? grading.top : m - 1 - a));
}

export function gradedImplied(rule: Graded, answers: bigint[], unit: bigint): bigint[] {
  const rows = byOption(rule, answers);
  const voting = unit - nth(answers, answers.length - 1);
  if (rule.grading.method === "score")
    return rows.map((row) => row.reduce((s, x) => s - x, voting));
  const x = (a: number, b: number) => nth(nth(rows, a), b - a - 1);
  const implied = times(rule.m - 1, (a) => voting - x(a, a + 1));
  for (let a = 0; a < rule.m; a++) {
    for (let b = a + 1; b < rule.m; b++) {
      for (let c = b + 1; c < rule.m; c++) implied.push(unit - x(a, b) - x(b, c) + x(a, c));
    }
  }
  return implied;
}

/** The strongest path is the highest bar at which pairwise wins of that size still lead there. */
function strongestPath(table: number[][], from: number, to: number): number {
  const leads = (bar: number) => {
    const reached = new Set([from]);
    for (const a of reached) {
      for (const [b, votes] of nth(table, a).entries()) {
        if (votes >= bar && votes > nth(nth(table, b), a)) reached.add(b);
      }
    }
    return reached.has(to);
  };
  return Math.max(0, ...table.flat().filter(leads));
}

export function decideGraded(rule: Graded, counts: number[], cast: number, quorate: boolean) {
  const { m, k, grading } = rule;
  const abstain = nth(counts, counts.length - 1);
  const voting = cast - abstain;
  const rows = byOption(rule, counts);
  const table = rows.map((row, a) =>
    grading.method === "score"
      ? [row.reduce((left, count) => left - count, voting), ...row]
      : [...times(a, (b) => voting - nth(nth(rows, b), a - b - 1)), 0, ...row],
  );
  const points = table.map((row) =>
    row.reduce((sum, count, score) => sum + count * (grading.method === "score" ? score : 1), 0),
  );
  const strength = times(m, (a) =>
    times(m, (b) => (grading.method === "schulze" ? strongestPath(table, a, b) : nth(points, a))),
  );
  const beats = (a: number, b: number) => nth(nth(strength, a), b) > nth(nth(strength, b), a);
  const wins = times(m, (a) => table.filter((_, b) => beats(a, b)).length);
  const decisions = times(m, (a) => {
    if (!quorate) return "not quorate";
    if (voting === 0) return "no votes";
    if (nth(wins, a) >= m - k) return "carried";
    return table.filter((_, b) => beats(b, a)).length >= k ? "lost" : "tied";
  });
  return { votes: grading.method === "schulze" ? wins : points, abstain, table, decisions };
}
