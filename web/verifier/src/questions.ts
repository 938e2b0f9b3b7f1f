// Specification, sections 2, 3 and 7: kinds of question, their bits, and what their counts decide.
import { nth, type Reader, times } from "./bytes.ts";
import { demand } from "./fault.ts";
import { decideGraded, type Grading, gradedAnswers, gradedImplied } from "./scores-and-rankings.ts";

const MAX_BITS = 1024;
/** The kind of a sole candidate, who is counted as a motion is. */
const UNOPPOSED = 5;
const LANGUAGE = /^[a-z]{2,3}(-[A-Za-z0-9]{2,8}){0,3}$/;

/** `m` options, of which she chooses up to `k`, and a majority of `p / d`. */
export type Rule = {
  abstain: boolean;
  m: number;
  k: number;
  p: number;
  d: number;
  atLeast: boolean;
  /** Absent where she marks boxes. */
  grading?: Grading;
};
export const PLAIN: Rule = { abstain: false, m: 0, k: 1, p: 1, d: 2, atLeast: false };

export function readRule(r: Reader, version: number): Rule {
  const kind = r.number(1, "a question's kind", 0, version < 3 ? 4 : UNOPPOSED);
  const abstain = kind > 0;
  const m = readOptions(r);
  demand(m === 0 || (m >= 2 && abstain), "a question has one option, or options and no abstention");
  const k = r.number(1, "the number to choose", 1, Math.max(1, m));
  const [p, d] = [
    r.number(2, "a majority's numerator"),
    r.number(2, "a majority's denominator", 1),
  ];
  const atLeast = r.flag("a majority's flag");
  demand(atLeast ? 0 < p && p <= d : p < d, "a majority is out of range");
  const rule = { abstain, m, k, p, d, atLeast };
  demand(kind !== UNOPPOSED || m === 0, "an unopposed candidate has options");
  if (kind < 2 || kind === UNOPPOSED) return rule;
  demand(
    m >= 2 && (kind === 2 || m <= 12),
    "a scored or ranked question has too few or too many options",
  );
  demand(p === 0 && d === 1, "a scored or ranked question has a majority");
  const grading: Grading =
    kind === 2
      ? { method: "score", top: r.number(1, "the highest score", 1, 10) }
      : { method: kind === 3 ? "borda" : "schulze" };
  return { ...rule, grading };
}

function readOptions(r: Reader): number {
  const options = times(r.number(1, "the number of options"), () => r.text("an option", 1, 4096));
  demand(new Set(options).size === options.length, "an option appears twice");
  return options.length;
}

export function readLanguages(r: Reader, rules: Rule[]): void {
  const tags = [r.text("a language", 2, 30)];
  for (let left = r.number(1, "the number of translations", 0, 63); left > 0; left--) {
    tags.push(r.text("a language", 2, 30));
    r.text("a translated title", 1, 4096);
    const Q = r.number(2, "the number of translated questions", rules.length, rules.length);
    times(Q, () => r.text("a translated question", 1, 4096));
    for (const { m } of rules) demand(readOptions(r) === m, "a translation has other options");
  }
  demand(
    tags.every((tag) => LANGUAGE.test(tag)),
    "a language's tag is malformed",
  );
  demand(
    new Set(tags.map((t) => t.toLowerCase())).size === tags.length,
    "a language appears twice",
  );
}

function answerWeights({ abstain, m, k }: Rule): number[] {
  return [...times(m || (abstain ? 2 : 1), () => 1), ...(k > 1 ? [k] : [])];
}

const isGraded = (rule: Rule): rule is Required<Rule> => rule.grading !== undefined;

export const answersOf = (rule: Rule) =>
  isGraded(rule) ? gradedAnswers(rule) : answerWeights(rule).length;

function slackWeights({ k, grading }: Rule): number[] {
  if (grading) return [];
  const weights = [];
  for (let power = 2; power < k; power *= 2) weights.push(Math.min(power, k - power));
  return weights;
}

/** The questions of one ballot. */
export class Questions {
  /** The numbers of answers, of responses in a ballot, and of bits. */
  readonly N: number;
  readonly F: number;
  readonly V: number;

  constructor(readonly rules: Rule[]) {
    this.N = rules.reduce((sum, rule) => sum + answersOf(rule), 0);
    this.F = this.N + rules.flatMap(slackWeights).length;
    this.V = this.complete(
      times(this.F, () => 0n),
      0n,
    ).length;
    demand(this.V <= MAX_BITS, "the questions take too many bits");
  }

  /** The F values that were sent, and then the implied ones. */
  complete(sent: bigint[], unit: bigint): bigint[] {
    const [answers, slack] = [sent.slice(0, this.N), sent.slice(this.N)];
    const take = (from: bigint[], weights: number[]) =>
      from.splice(0, weights.length).reduce((s, x, i) => s + x * BigInt(nth(weights, i)), 0n);
    const implied = this.rules.flatMap((rule) => {
      if (isGraded(rule)) return gradedImplied(rule, answers.splice(0, answersOf(rule)), unit);
      const used = take(answers, answerWeights(rule)) + take(slack, slackWeights(rule));
      return rule.abstain ? [BigInt(rule.k) * unit - used] : [];
    });
    return [...sent, ...implied];
  }
}

/** `cast` has the weight cast on each question. */
export function decide(rules: Rule[], counts: number[], cast: number[], quorate: boolean) {
  const unread = [...counts];
  return rules.map((rule, question) => {
    const all = nth(cast, question);
    const votes = unread.splice(0, answersOf(rule));
    if (isGraded(rule)) return decideGraded(rule, votes, all, quorate);
    if (!rule.abstain) votes.push(all - nth(votes, 0));
    const abstain = rule.k > 1 ? (votes.pop() ?? 0) : votes.reduce((a, b) => a - b, all);
    const decisions = times(rule.m || 1, (i) =>
      quorate ? decision(rule, nth(votes, i), votes, all - abstain) : "not quorate",
    );
    return { votes, abstain, decisions };
  });
}

function decision({ m, k, p, d, atLeast }: Rule, own: number, votes: number[], voting: number) {
  if (voting === 0) return "no votes";
  // With weights, these products can pass 2^53.
  const margin = BigInt(own) * BigInt(d) - BigInt(voting) * BigInt(p);
  const met = own > 0 && (atLeast ? margin >= 0n : margin > 0n);
  const even = !atLeast && 2 * p === d && 2 * own === voting;
  const ahead = votes.filter((other) => other > own).length;
  const level = votes.filter((other) => other === own).length;
  if (met && (m === 0 || ahead + level <= k)) return "carried";
  const contested = m === 0 || (ahead < k && k < ahead + level);
  return contested && (met || even) ? "tied" : "lost";
}
