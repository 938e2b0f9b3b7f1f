// Random elections, and a count of them by the manual's rules that shares no code with Quorate's.
import { at, times } from "../../src/protocol/bytes.ts";

export const sum = (numbers: number[]) => numbers.reduce((a, b) => a + b, 0);

/** For each box, from the top: 1 or 0 for a mark, its score, or its rank from 1. */
export type Answer = number[] | "abstain" | "spoilt";

export type Election = ReturnType<typeof drawElection>;
export type Question = Election["questions"][number];
export type Member = Election["members"][number];

const MAJORITIES = [
  { numerator: 1, denominator: 2, inclusive: false },
  { numerator: 2, denominator: 3, inclusive: true },
  { numerator: 1, denominator: 3, inclusive: false },
];

/** Everybody has the first four questions. Each of the last two goes to some sections. */
const PAPER_OF = [0, 0, 0, 0, 1, 2];

export function drawElection(seed: number, paper: boolean) {
  let state = 1 + 7919 * seed;
  const below = (limit: number) => {
    state = (state * 48_271) % 0x7fffffff;
    return state % limit;
  };
  const oneOf = <T>(all: T[]) => at(all, below(all.length));
  const shuffled = <T>(all: T[]) =>
    times(all.length, () => at(all.splice(below(all.length), 1), 0));
  const questions = shuffled(["plain", "motion", "boxes", "SCORE", "BORDA", "SCHULZE"]).map(
    (kind) => {
      const options = ["plain", "motion"].includes(kind)
        ? []
        : ["Ann", "Bob", "Cat", "Dan"].slice(below(2));
      const method = kind === kind.toUpperCase() ? kind : "VOTES";
      const [choose, top] = [
        options.length > 0 ? 1 + below(2) : 1,
        kind === "SCORE" ? 1 + below(10) : 0,
      ];
      return {
        method,
        options,
        choose,
        top,
        abstain: kind !== "plain",
        majority: oneOf(MAJORITIES),
      };
    },
  );
  const sections = [
    { name: "North", papers: [0, 1] },
    { name: "South", papers: [0, 2] },
    { name: "East", papers: [0, 1, 2] },
    { name: "West", papers: [0] },
  ];
  const bands = sections.flatMap((_, section) =>
    oneOf([[1], [1], [1, 3], [3, 1000]]).map((weight) => ({
      section,
      weight,
      members: 1 + below(7),
      spares: 0,
      is_public: false,
    })),
  );
  const answer = ({
    method,
    options,
    choose,
    top,
    abstain,
  }: (typeof questions)[number]): Answer => {
    const boxes = options.length || 2;
    const ranks = shuffled(times(boxes, (box) => box + 1));
    const marks = 1 + below(choose);
    if (abstain && below(5) === 0) return "abstain";
    if (method === "SCORE") return times(boxes, () => below(top + 1));
    return method === "VOTES" ? ranks.map((rank) => Number(rank <= marks)) : ranks;
  };
  const members = bands.flatMap(({ section, weight, members: count }) =>
    times(count, () => {
      const channel = oneOf(["none", "online", "online", ...(paper ? ["paper", "paper"] : [])]);
      const { name, papers } = at(sections, section);
      const answers = questions.map((question, q) => {
        if (!papers.includes(at(PAPER_OF, q))) return undefined;
        return channel === "paper" && below(5) === 0 ? "spoilt" : answer(question);
      });
      return { section: name, weight, channel, answers };
    }),
  );
  const layout = { minimum: 1 + below(3), papers: [4, 1, 1], sections, bands, quorum_by_weight: 0 };
  const voters = members.filter(({ channel }) => channel !== "none");
  const quorum = Math.min(members.length, oneOf([1, 1, voters.length, voters.length + 1]));
  return { questions, layout, members, voters, quorum, paper };
}

/** As `quorate vote` takes it, or else as the count sheet does. */
export function typed({ method, options }: Question, answer: Answer, online: boolean): string {
  if (typeof answer === "string") return answer;
  if (options.length === 0) return answer[0] ? "yes" : "no";
  if (method === "VOTES") return answer.flatMap((mark, box) => (mark ? [box + 1] : [])).join("+");
  return (
    online && method !== "SCORE" ? answer.map((_, i) => answer.indexOf(i + 1) + 1) : answer
  ).join("+");
}

/** Question q, over these members' ballots. */
export function count(election: Election, q: number, voters: Member[]) {
  const question = at(election.questions, q);
  const { method, options, top } = question;
  const weightOf = (holds: (answer: Answer) => boolean) =>
    sum(voters.map(({ answers, weight }) => (answers[q] && holds(answers[q]) ? weight : 0)));
  const valid = (holds: (boxes: number[]) => boolean) =>
    weightOf((one) => Array.isArray(one) && holds(one));
  const boxes = times(options.length || 2, (box) => box);
  const table = boxes.map((a) =>
    method === "SCORE"
      ? times(top + 1, (score) => valid((own) => own[a] === score))
      : boxes.map((b) => valid((own) => at(own, a) < at(own, b))),
  );
  const points = table.map((row, a) =>
    method === "VOTES"
      ? valid((own) => own[a] === 1)
      : sum(row.map((n, c) => (method === "SCORE" ? n * c : n))),
  );
  const link = (a: number, b: number) =>
    at(at(table, a), b) > at(at(table, b), a) ? at(at(table, a), b) : 0;
  const path = (a: number, b: number, via: number[]): number =>
    Math.max(
      link(a, b),
      ...via.map((c) =>
        Math.min(
          link(a, c),
          path(
            c,
            b,
            via.filter((d) => d !== c),
          ),
        ),
      ),
    );
  const beats = (a: number, b: number) =>
    method === "SCHULZE" ? path(a, b, boxes) > path(b, a, boxes) : at(points, a) > at(points, b);
  const beaten = boxes.map((a) => boxes.filter((b) => beats(a, b)).length);
  const voting = valid(() => true);
  const decisions = boxes.slice(0, options.length || 1).map((a) => {
    if (voters.length < election.quorum) return "not quorate";
    if (voting === 0) return "no votes";
    const { numerator, denominator, inclusive } = question.majority;
    const margin = method === "VOTES" ? at(points, a) * denominator - voting * numerator : 1;
    const [met, even] = [
      margin > 0 || (inclusive && margin === 0),
      denominator === 2 && margin === 0,
    ];
    if (options.length === 0) return met ? "carried" : even ? "tied" : "lost";
    if (at(beaten, a) >= boxes.length - question.choose) return met ? "carried" : "lost";
    return boxes.filter((b) => beats(b, a)).length < question.choose && (met || even)
      ? "tied"
      : "lost";
  });
  return {
    votes: method === "SCHULZE" ? beaten : points,
    abstain: weightOf((one) => one === "abstain"),
    spoilt: weightOf((one) => one === "spoilt"),
    cast: weightOf(() => true),
    table: method === "VOTES" ? [] : table,
    decisions: decisions as string[],
  };
}

export function isWithheld({ voters, layout }: Election, q: number): boolean {
  const papers = voters.filter(({ channel, answers }) => channel === "paper" && answers[q]);
  return papers.some(
    (one) => papers.filter(({ weight }) => weight === one.weight).length < layout.minimum,
  );
}
