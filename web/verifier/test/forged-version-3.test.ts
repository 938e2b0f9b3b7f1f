import assert from "node:assert/strict";
import { before, describe, it } from "node:test";
import { type Bytes, join, Point, Tag, times } from "../src/bytes.ts";
import { PLAIN } from "../src/questions.ts";
import { TermTag } from "../src/terms.ts";
import type { Layout } from "../src/version-3/layout.ts";
import { type BallotPlan, band, escrowKey, forge, type OpeningPlan } from "./forge-version-3.ts";
import { AT_ONCE, agreedReport, HOME, scratch, succeed } from "./programs.ts";
import { COMMON, point, secret, term, u32 } from "./record.ts";

type Plan = Parameters<typeof forge>[1];

const folder = scratch();
const ballots = (...plans: Partial<BallotPlan>[]): Plan => ({
  ballots: plans.map((plan) => ({ answers: [1, 0, 1], ...plan })),
  openings: [],
});
const liar = (plan: Partial<OpeningPlan>) => ({
  openings: [{ by: 1, ...plan }, { by: 2 }, { by: 4 }, { by: 5 }],
});
const secondKey = (key: (definitionHash: Bytes) => Bytes): Plan => ({
  ...ballots(),
  key: (hash, j) => (j === 2 ? key(hash) : escrowKey(`escrow ${j}`, hash, j)),
});

/** Members 0 and 1 and spare 5 have both papers. The rest have the second, and member 4 and spare 6 weigh 5. */
const LAYOUT: Layout = {
  minimum: 1,
  quorum: 0n,
  papers: [1, 2],
  sections: [[0, 1], [1]],
  bands: [band(0, 1, 2, { spares: 1 }), band(1, 1, 2), band(1, 5, 1, { spares: 1 })],
};
const VOTES = [
  { answers: [1, 0, 1], escrow: [1] },
  { answers: [1, 1, 1] },
  { answers: [0, 1], escrow: [1, 4] },
  { member: 4, answers: [1, 0], escrow: [5] },
];
const sections = (layout: Partial<Layout> = {}, groups = [[0], [1]]): Plan => ({
  layout: { ...LAYOUT, ...layout },
  ballots: VOTES,
  groups,
});
const listed = (changes: Partial<Layout>): Plan => ({
  ...sections(),
  ...ballots(),
  listed: changes,
});
const replaced = (revoke: number, spare: number): Plan => ({
  ...sections(),
  before: (s) => [s.amendment(revoke, spare, [7])],
  ballots: [...VOTES.slice(0, 3), { member: spare, answers: [1, 0] }],
});

const ALL = [3, 1, 2];
const WEIGHED = [2, 6, 3];
const VALID: [name: string, Plan, yes: number[] | null, excluded?: number[]][] = [
  ["no escrow slot, one and two, and a short last lane", {}, ALL],
  ["more answers in a lane than there are", { A: 17 }, ALL],
  [
    "a threshold of all",
    { n: 2, t: 2, ballots: [{ answers: [0, 1, 1] }], openings: [{ by: 2 }, { by: 1 }] },
    [0, 1, 1],
  ],
  ["two groups, with weights", sections(), WEIGHED],
  ["a thin class, merged with its partner", sections({ minimum: 2 }, [[0, 1]]), WEIGHED],
  [
    "a section with no ballot, in no group",
    { ...sections({}, [[1]]), ballots: [{ member: 4, answers: [1, 0] }] },
    [0, 5, 0],
  ],
  [
    "no ballots, in one group",
    {
      ...sections({}, [[0, 1]]),
      ballots: [],
      close: (s, head) => s.scheduled(2000, head(), [1, 2, 3]),
    },
    [0, 0, 0],
  ],
  ["a replacement within a band", replaced(4, 6), WEIGHED],
  ["a move to another weight", replaced(3, 6), WEIGHED],
  [
    "a move to another section",
    { ...replaced(3, 5), ballots: [...VOTES, { member: 5, answers: [0, 0, 1] }] },
    [2, 6, 4],
  ],
  ["an opening that moves a vote between lanes", liar({ add: [1n, -1n] }), ALL, [1]],
  [
    "an opening that moves a vote between groups",
    { ...sections(), ...liar({ add: [0n, 1n, -1n] }) },
    WEIGHED,
    [1],
  ],
  [
    "an opening of groups that should have merged",
    { ...sections({ minimum: 2 }, [[0, 1]]), ...liar({ groups: [[0], [1]] }) },
    WEIGHED,
    [1],
  ],
  [
    "an opening of a part that does not exist",
    { ...sections(), ...liar({ part: 1 }) },
    WEIGHED,
    [1],
  ],
  ["an opening with another escrow key", liar({ escrowSecret: "escrow 2" }), ALL, [1]],
  ["an opening of another size", liar({ size: 4 }), ALL, [1]],
  [
    "a liar's right opening",
    { openings: [{ by: 1, add: [1n] }, { by: 1 }, { by: 2 }, { by: 3 }] },
    ALL,
    [1],
  ],
  ["one authority's opening twice", { openings: [{ by: 1 }, { by: 1 }, { by: 2 }] }, null],
];

const NOT_HELD = /escrow slots do not hold/;
const INVALID: [name: string, Plan, entry: number, cause: RegExp][] = [
  ["a sealed answer of 2", ballots({ answers: [2, 0, 0] }), 1, /0 or 1/],
  ["shares of a million votes", ballots({ add: { shared: [1_000_000n] } }), 1, /not a sharing/],
  [
    "fresh shares whose errors cancel across lanes",
    ballots({ add: { share: { 5: [1n, -1n] } } }),
    1,
    /not a sharing/,
  ],
  [
    "fresh shares whose errors cancel across slots",
    ballots({ add: { share: { 4: [1n], 5: [-1n] } } }),
    1,
    /not a sharing/,
  ],
  [
    "escrow shares whose errors cancel across lanes",
    ballots({ escrow: [5], add: { share: { 5: [1n, -1n] } }, freeZ4: true }),
    1,
    NOT_HELD,
  ],
  [
    "escrow shares whose errors cancel across slots",
    ballots({ escrow: [4, 5], add: { share: { 4: [1n], 5: [-1n] } }, freeZ4: true }),
    1,
    NOT_HELD,
  ],
  ["errors in Eph that cancel", ballots({ escrow: [2], add: { Eph: [1n, -1n] } }), 1, /Eph/],
  [
    "errors in the two link equations that cancel",
    ballots({ escrow: [2], add: { O: [1n, -1n] } }),
    1,
    /Eph/,
  ],
  ["errors in z1 and z2 that cancel", ballots({ add: { z1: 1n, z2: -1n } }), 1, /0 or 1/],
  [
    "errors in two ballots' z2 that cancel",
    ballots({ add: { z2: 1n } }, { add: { z2: -1n } }),
    1,
    /not a sharing/,
  ],
  [
    "errors in two ballots' links that cancel",
    ballots(...[1n, -1n].map((x) => ({ escrow: [3], add: { O: [0n, x] } }))),
    1,
    NOT_HELD,
  ],
  [
    "a million votes behind a free z4",
    ballots({ escrow: [3], add: { shared: [1_000_000n] }, freeZ4: true }),
    1,
    NOT_HELD,
  ],
  [
    "a veil swapped before the proof",
    ballots({ swapVeil: "before the proof" }),
    1,
    /not a sharing/,
  ],
  ["a veil swapped after the seal", ballots({ swapVeil: "after the seal" }), 1, /seal/],
  ["t slots in escrow", ballots({ escrow: [1, 2, 3] }), 1, /too many slots/],
  [
    "more than n - t slots in escrow",
    { ...ballots({ escrow: [1, 2] }), t: 4 },
    1,
    /too many slots/,
  ],
  ["a ballot with version 2's tag", ballots({ tag: Tag.ballotVersion2 }), 1, /another version/],
  ["a version 1 order", { ...ballots(), close: (s) => s.orderVersion1() }, 1, /another version/],
  [
    "a ballot in another section's shape",
    { ...listed({ sections: [[1], [0, 1]] }), ...ballots({}) },
    1,
    /canonical|follow the end/,
  ],
  ["an inactive spare's ballot", { ...sections(), ...ballots({ member: 5 }) }, 1, /inactive/],
  [
    "a ballot of the code that a move revoked",
    { ...sections(), before: (s) => [s.amendment(0, 6, [7])] },
    2,
    /revoked/,
  ],
  ["an opening past the most parts", { openings: [{ by: 1, part: 1 }] }, 5, /the part/],
  ["an opening of no cells", { openings: [{ by: 1, groups: [] }] }, 5, /cells/],
  [
    "a multiple of another's escrow key",
    secondKey((hash) =>
      join(
        point([[2n * secret("escrow 1"), Point.BASE]]),
        escrowKey("escrow 2", hash, 2).slice(32),
      ),
    ),
    0,
    /proof of authority 2/,
  ],
  [
    "an escrow key copied with its proof",
    secondKey((hash) => escrowKey("escrow 1", hash, 1)),
    0,
    /proof of authority 2/,
  ],
  ["one escrow key proven twice", secondKey((hash) => escrowKey("escrow 1", hash, 2)), 0, /twice/],
  ["a lane of 54 bits", { ...ballots(), listedA: 18 }, 0, /too many answers/],
  [
    "a ballot of over 65,535 bytes",
    { ...ballots(), n: 12, t: 2, rules: times(256, () => PLAIN), A: 4, listedA: 1 },
    0,
    /too long/,
  ],
  ["a minimum of 0", listed({ minimum: 0 }), 0, /fewest/],
  ["a quorum above the total weight", listed({ quorum: 16n }), 0, /quorum/],
  [
    "two quorums",
    { ...listed({ quorum: 1n }), terms: [...COMMON.terms, term(TermTag.quorum, u32(1))] },
    0,
    /quorum in ballots/,
  ],
  ["a question on no paper", listed({ papers: [1, 1] }), 0, /papers do not add up/],
  ["a paper in no section", listed({ sections: [[1], [1]] }), 0, /in no section/],
  ["papers out of order", listed({ sections: [[1, 0], [1]] }), 0, /next paper/],
  ["two sections of one name", { ...listed({}), sectionName: () => "All" }, 0, /one name/],
  [
    "a section of spares alone",
    listed({ bands: [band(0, 1, 5), band(1, 1, 0, { spares: 2 })] }),
    0,
    /no member/,
  ],
  ["bands out of order", listed({ bands: LAYOUT.bands.toReversed() }), 0, /out of order/],
  ["an empty band", listed({ bands: [...LAYOUT.bands, band(1, 9, 0)] }), 0, /empty/],
  ["a member too many", listed({ bands: [...LAYOUT.bands, band(1, 9, 1)] }), 0, /to the members/],
  [
    "a spare too many",
    listed({ bands: [...LAYOUT.bands, band(1, 9, 0, { spares: 1 })] }),
    0,
    /to the spares/,
  ],
];

describe("both verifiers, on records of version 3 forged with every key", AT_ONCE, () => {
  before(() => succeed(`${HOME}quorate`, "--version"));
  const report = (name: string, plan: Plan) => {
    forge(`${folder}/${name}`, plan);
    return agreedReport(`${folder}/${name}`);
  };

  for (const [name, plan, yes, excluded = []] of VALID) {
    it(`accept ${name}`, async () => {
      const found = await report(name, plan);
      assert.deepEqual([found.ok, found.yes, found.excluded_authorities], [true, yes, excluded]);
    });
  }

  for (const [name, plan, entry, cause] of INVALID) {
    it(`refuse ${name}`, async () => {
      const { error } = await report(name, plan);
      assert.equal(error?.entry, entry);
      assert.match(error.cause, cause);
    });
  }

  it("decide by the weight cast on each paper, with a quorum just met", async () => {
    assert.deepEqual((await report("met", sections({ quorum: 8n }))).questions, [
      { votes: [2, 0], abstain: 0, decisions: ["carried"] },
      { votes: [6, 2], abstain: 0, decisions: ["carried"] },
      { votes: [3, 5], abstain: 0, decisions: ["lost"] },
    ]);
  });

  it("decide nothing just below a quorum in weight", async () => {
    const { questions } = await report("missed", sections({ quorum: 9n }));
    assert.deepEqual(
      questions?.flatMap((q) => q.decisions),
      times(3, () => "not quorate"),
    );
  });
});
