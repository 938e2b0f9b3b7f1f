// The kinds of question: their rules, their bits in a ballot, and what their counts decide.
import { at, type Reader, times } from "./bytes.ts";
import { gradedAnswers, gradedCount, gradedLimits } from "./graded.ts";

/** Of the ballots that do not abstain. It is "at least" if inclusive, and otherwise "more than". */
export interface Majority {
  readonly numerator: number;
  readonly denominator: number;
  readonly inclusive: boolean;
}

/** A question with no options takes yes or no, and `choose` is then 1. */
export interface Rule {
  readonly abstain: boolean;
  readonly options: string[];
  readonly choose: number;
  readonly majority: Majority;
  readonly method: (typeof METHODS)[number];
  /** 0 unless she gives scores. */
  readonly topScore: number;
  /** Its yes or no is to a sole candidate. */
  readonly unopposed?: true;
}

/** By a rule's first byte. Only with 0 may she not abstain. */
const METHODS = ["votes", "votes", "score", "borda", "schulze", "votes"] as const;
const UNOPPOSED = 5;

export const PLAIN: Rule = {
  abstain: false,
  options: [],
  choose: 1,
  majority: { numerator: 1, denominator: 2, inclusive: false },
  method: "votes",
  topScore: 0,
};

export function readRule(input: Reader): Rule {
  const [kind, options, choose] = [input.u8(), times(input.u8(), input.text), input.u8()];
  const majority = {
    numerator: input.u16(),
    denominator: input.u16(),
    inclusive: input.u8() === 1,
  };
  const method = at(METHODS, kind);
  const topScore = method === "score" ? input.u8() : 0;
  return {
    abstain: kind > 0,
    options,
    choose,
    majority,
    method,
    topScore,
    ...(kind === UNOPPOSED && { unopposed: true }),
  };
}

/** The boxes that she can mark: yes alone, yes and no, or the options. */
const boxes = (rule: Rule) => rule.options.length || (rule.abstain ? 2 : 1);

/** A limited question's implied bit is `choose` less each of these bits times its weight. */
interface Limit {
  readonly choose: number;
  readonly answers: { bit: number; weight: number }[];
  readonly slack: { bit: number; weight: number }[];
}

/** The bits are the counted answers, then the slack bits, then the implied bits. */
export type Layout = ReturnType<typeof layoutOf>;

export function layoutOf(rules: Rule[]) {
  let next = 0;
  const weighted = (weights: number[]) => weights.map((weight) => ({ bit: next++, weight }));
  const own = rules.map((rule) =>
    weighted(
      rule.method === "votes"
        ? [...times(boxes(rule), () => 1), ...(rule.choose > 1 ? [rule.choose] : [])]
        : gradedAnswers(rule, []).map(() => 1),
    ),
  );
  const answers = next;
  const firstAnswers = own.map((bits) => at(bits, 0).bit);
  const limits = rules.flatMap((rule, q): Limit[] => {
    const { abstain, choose, method } = rule;
    if (method !== "votes") {
      return gradedLimits(rule).map((terms) => ({
        choose: 1,
        answers: terms.map(({ bit, weight }) => ({ bit: at(firstAnswers, q) + bit, weight })),
        slack: [],
      }));
    }
    const count = Math.max(0, 31 - Math.clz32(choose - 1));
    const slack = weighted(times(count, (i) => Math.min(2 << i, choose - (2 << i))));
    return abstain ? [{ choose, answers: at(own, q), slack }] : [];
  });

  return { rules, firstAnswers, limits, answers, sent: next, bits: next + limits.length };
}

/** Her answer to one question. Options count from 0, and none is an abstention. */
export type Choice = "yes" | "no" | "abstain" | number[] | Grades;

/** Each option's score, or its rank, from 0. */
export interface Grades {
  readonly grades: number[];
}

export const isGraded = (choice: Choice | undefined): choice is Grades =>
  typeof choice === "object" && "grades" in choice;

/** The counted answers that stand for her choices. */
export function answersOf({ rules }: Layout, choices: Choice[]): boolean[] {
  return rules.flatMap((rule, q) => {
    const choice = at(choices, q);
    if (isGraded(choice)) return gradedAnswers(rule, choice.grades);
    if (rule.method !== "votes") return gradedAnswers(rule, []);
    const marked = typeof choice === "string" ? { yes: [0], no: [1], abstain: [] }[choice] : choice;
    const marks = times(boxes(rule), (box) => marked.some((each) => each === box));
    return rule.choose > 1 ? [...marks, marked.length === 0] : marks;
  });
}

/** The reverse, for valid answers. */
export function choicesOf({ rules, firstAnswers }: Layout, answers: boolean[]): Choice[] {
  return rules.map((rule, q) => {
    const own = answers.slice(at(firstAnswers, q), firstAnswers[q + 1]);
    if (rule.method !== "votes")
      return own[own.length - 1] ? "abstain" : { grades: gradesOf(rule, own) };
    const marked = times(boxes(rule), (box) => box).filter((box) => own[box]);
    if (marked.length === 0) return rule.abstain ? "abstain" : "no";
    return rule.options.length > 0 ? marked : own[0] ? "yes" : "no";
  });
}

/** One ballot's table gives each option's score, or those that stand above it. */
function gradesOf(rule: Rule, answers: boolean[]): number[] {
  const { table = [] } = gradedCount(rule, answers.map(Number), 1);
  return table.map((row, o) =>
    rule.method === "score" ? row.indexOf(1) : table.filter((other) => other[o] === 1).length,
  );
}

/** The answers, and the slack and implied bits that make them valid. Throws if none do. */
export function allBits(layout: Layout, answers: boolean[]): boolean[] {
  if (answers.length !== layout.answers) throw new Error("the answers are incomplete");
  const bits = times(layout.sent, (bit) => answers[bit] ?? false);
  for (const limit of layout.limits) {
    let left = limit.answers.reduce(
      (n, { bit, weight }) => n - weight * Number(bits[bit]),
      limit.choose,
    );
    for (const [i, { bit, weight }] of [...limit.slack.entries()].reverse()) {
      bits[bit] = left >= 2 << i;
      left -= weight * Number(bits[bit]);
    }
    if (left !== 0 && left !== 1) throw new Error("a question has too many answers");
    bits.push(left === 1);
  }
  return bits;
}

/** Adds the implied bits' values. `unit` stands for 1: it is 0 among nonces and e among responses. */
export function complete({ limits }: Layout, sent: bigint[], unit: bigint): bigint[] {
  const implied = limits.map(({ choose, answers, slack }) =>
    [...answers, ...slack].reduce(
      (left, { bit, weight }) => left - BigInt(weight) * at(sent, bit),
      BigInt(choose) * unit,
    ),
  );
  return [...sent, ...implied];
}

export type Decision = "carried" | "lost" | "tied" | "no votes" | "not quorate";

export interface QuestionCount {
  /** For yes and then no, or for each option. */
  readonly votes: number[];
  /** The weight of the ballots that do not abstain. */
  readonly voting: number;
  readonly abstain: number;
  /** The motion's, or each option's. */
  readonly decisions: Decision[];
  /** Where she scores or ranks, a row for each option: the votes for each score, or against each option. */
  readonly table?: number[][];
}

/** Decides each question from the count of each answer. `cast` is the weight cast on each question. */
export function decide(
  layout: Layout,
  isQuorate: boolean,
  cast: number[],
  counts: number[],
): QuestionCount[] {
  return layout.rules.map((rule, q) => {
    const own = counts.slice(at(layout.firstAnswers, q), layout.firstAnswers[q + 1]);
    const count = (rule.method === "votes" ? countOfVotes : gradedCount)(rule, own, at(cast, q));
    if (isQuorate && count.voting !== 0) return count;
    return {
      ...count,
      decisions: count.decisions.map(() => (isQuorate ? "no votes" : "not quorate")),
    };
  });
}

function countOfVotes(rule: Rule, counts: number[], weight: number): QuestionCount {
  const count = (i: number) => at(counts, i);
  const votes = rule.abstain ? times(boxes(rule), count) : [count(0), weight - count(0)];
  const voting = rule.choose > 1 ? weight - count(boxes(rule)) : votes.reduce((a, b) => a + b);
  const { numerator, denominator, inclusive } = rule.majority;
  const decision = (own: number): Decision => {
    const margin = BigInt(own) * BigInt(denominator) - BigInt(voting) * BigInt(numerator);
    const met = own > 0 && (inclusive ? margin >= 0 : margin > 0);
    const even = !inclusive && 2 * numerator === denominator && margin === 0n;
    if (rule.options.length === 0) return met ? "carried" : even ? "tied" : "lost";
    if (votes.filter((other) => other >= own).length <= rule.choose)
      return met ? "carried" : "lost";
    const ahead = votes.filter((other) => other > own).length;
    return ahead < rule.choose && (met || even) ? "tied" : "lost";
  };
  const decisions = votes.slice(0, rule.options.length || 1).map(decision);
  return { votes, voting, abstain: weight - voting, decisions };
}
