import assert from "node:assert/strict";
import { before, describe, it } from "node:test";
import { type Bytes, join, times, u8, u16 } from "../src/bytes.ts";
import { decide, PLAIN, type Rule } from "../src/questions.ts";
import { TermTag } from "../src/terms.ts";
import { forge, type Plan } from "./forge.ts";
import { forge as forgeVersion3 } from "./forge-version-3.ts";
import { AT_ONCE, agreedReport, HOME, scratch, succeed } from "./programs.ts";
import { term, text } from "./record.ts";

const folder = scratch();
const MOTION: Rule = { ...PLAIN, abstain: true, p: 2, d: 3, atLeast: true };
const SEATS: Rule = { ...PLAIN, abstain: true, m: 4, k: 3 };

const options = (m: number) => join(u8(m), ...times(m, (o) => text(`Option ${o}`)));
const KINDS = { score: 2, borda: 3, schulze: 4 };
const encode = ({ abstain, m, k, p, d, atLeast, grading }: Rule) =>
  join(
    u8(grading ? KINDS[grading.method] : Number(abstain)),
    options(m),
    u8(k),
    u16(p),
    u16(d),
    u8(Number(atLeast)),
    ...(grading?.method === "score" ? [u8(grading.top)] : []),
  );
const quorum = (ballots: number) => term(TermTag.quorum, Uint8Array.of(0, 0, 0, ballots));
const french = (tag: string, m: number) =>
  term(
    TermTag.languages,
    join(
      text("en"),
      u8(1),
      text(tag),
      text("Titre"),
      u16(2),
      text("Un"),
      text("Deux"),
      options(0),
      options(m),
    ),
  );

/** Each ballot is yes and no; four options and an abstention; and a slack bit. */
function plan(ballots: string[], more: Bytes[] = [], rules = [MOTION, SEATS]): Partial<Plan> {
  return {
    rules,
    terms: [
      term(TermTag.minimumTurnout, new Uint8Array(4)),
      term(TermTag.rules, join(u16(rules.length), ...rules.map(encode))),
      ...more,
    ],
    ballots: ballots.map((digits) => ({ answers: [...digits.replaceAll(" ", "")].map(Number) })),
  };
}

const VOTES = ["10 11100 0", "10 11000 0", "01 10000 1", "00 00001 0"];

const INVALID: [name: string, Partial<Plan>, entry: number, cause: RegExp][] = [
  ["yes and no together", plan(["11 11100 0"]), 1, /0 or 1/],
  ["one option too many", plan(["10 11110 0"]), 1, /0 or 1/],
  ["an option beside an abstention", plan(["10 10001 0"]), 1, /0 or 1/],
  ["no option and no abstention", plan(["10 00000 1"]), 1, /0 or 1/],
  ["more places than options", plan([], [], [MOTION, { ...SEATS, k: 5 }]), 0, /choose/],
  ["a majority above the whole", plan([], [], [{ ...MOTION, p: 4 }, SEATS]), 0, /majority/],
  ["a quorum above the roll", plan([], [quorum(200)]), 0, /quorum/],
  ["a translation that lacks an option", plan([], [french("fr", 3)]), 0, /other options/],
  ["one language twice", plan([], [french("en", 4)]), 0, /twice/],
];

describe("both verifiers, on abstentions and options", AT_ONCE, () => {
  before(() => succeed(`${HOME}quorate`, "--version"));

  it("count and decide alike", async () => {
    forge(`${folder}/counted`, plan(VOTES, [quorum(4), french("fr-CA", 4)]));
    assert.deepEqual((await agreedReport(`${folder}/counted`)).questions, [
      { votes: [2, 1], abstain: 1, decisions: ["carried"] },
      { votes: [3, 2, 1, 0], abstain: 1, decisions: ["carried", "carried", "lost", "lost"] },
    ]);
  });

  it("decide nothing without a quorum", async () => {
    forge(`${folder}/few`, plan(VOTES.slice(0, 3), [quorum(4)]));
    const { questions } = await agreedReport(`${folder}/few`);
    assert.deepEqual(
      questions?.flatMap((q) => q.decisions),
      times(5, () => "not quorate"),
    );
  });

  for (const [name, changes, entry, cause] of INVALID) {
    it(`refuse ${name}`, async () => {
      forge(`${folder}/${name}`, changes);
      const { error } = await agreedReport(`${folder}/${name}`);
      assert.equal(error?.entry, entry);
      assert.match(error.cause, cause);
    });
  }
});

describe("both verifiers, on scores and rankings", AT_ONCE, () => {
  const THREE = { ...PLAIN, abstain: true, m: 3, p: 0, d: 1 };
  const SCHULZE: Rule = { ...THREE, grading: { method: "schulze" } };
  const RULES: Rule[] = [
    SCHULZE,
    { ...THREE, k: 2, grading: { method: "borda" } },
    { ...THREE, m: 2, grading: { method: "score", top: 2 } },
  ];
  const report = (name: string, ballots: string[], rules = RULES) => {
    const { terms, ballots: answers } = plan(ballots, [], rules);
    forgeVersion3(`${folder}/${name}`, {
      rules,
      terms,
      ballots: answers?.map(({ answers }) => ({ answers })),
    });
    return agreedReport(`${folder}/${name}`);
  };

  it("count and decide alike", async () => {
    const ballots = ["111 0 111 0 0110 0", "001 0 100 0 0001 0", "100 0 000 1 0000 1"];
    assert.deepEqual((await report("graded", ballots)).questions, [
      {
        votes: [0, 0, 0],
        abstain: 0,
        table: [
          [0, 2, 1],
          [1, 0, 2],
          [2, 1, 0],
        ],
        decisions: ["tied", "tied", "tied"],
      },
      {
        votes: [3, 1, 2],
        abstain: 1,
        table: [
          [0, 2, 1],
          [0, 0, 1],
          [1, 1, 0],
        ],
        decisions: ["carried", "lost", "carried"],
      },
      {
        votes: [2, 3],
        abstain: 1,
        table: [
          [1, 0, 1],
          [0, 1, 1],
        ],
        decisions: ["lost", "carried"],
      },
    ]);
  });

  it("this one gives the published order of Schulze's example: E, A, C, B, D", () => {
    const counts = [20, 26, 30, 22, 16, 33, 18, 17, 24, 14, 0];
    assert.deepEqual(decide([{ ...SCHULZE, m: 5 }], counts, [45], true)[0]?.votes, [3, 1, 2, 0, 4]);
  });

  for (const [name, ballot] of Object.entries({
    "a cycle": "101 0 111 0 0000 0",
    "the other cycle": "111 0 010 0 0000 0",
    "a ranking beside an abstention": "011 1 111 0 0000 0",
    "two scores for one option": "111 0 111 0 1100 0",
    "a score beside an abstention": "111 0 111 0 0001 1",
  })) {
    it(`refuse ${name}`, async () => {
      const { error } = await report(name, [ballot]);
      assert.equal(error?.entry, 1);
      assert.match(error.cause, /0 or 1/);
    });
  }

  for (const [name, rule] of Object.entries({
    "a ranking with a majority": { ...SCHULZE, p: 1, d: 2 },
    "a ranking of thirteen": { ...SCHULZE, m: 13 },
  })) {
    it(`refuse ${name}`, async () => {
      assert.equal((await report(name, [], [rule])).error?.entry, 0);
    });
  }
});
