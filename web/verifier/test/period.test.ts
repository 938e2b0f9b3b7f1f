import assert from "node:assert/strict";
import { before, describe, it } from "node:test";
import { numberToBytesBE } from "@noble/curves/utils.js";
import { join, u8 } from "../src/bytes.ts";
import type { Proceedings } from "../src/period.ts";
import { TermTag } from "../src/terms.ts";
import { forge, type Plan } from "./forge.ts";
import { AT_ONCE, agreedReport, HOME, scratch, succeed } from "./programs.ts";
import { term } from "./record.ts";

const folder = scratch();
const voters = (...members: number[]) => members.map((member) => ({ member, answers: [1, 0, 1] }));
const turnout = (ballots: number) => term(TermTag.minimumTurnout, numberToBytesBE(ballots, 4));

/** The roll has members 0 to 2, then the spares, then the registrars' keys up to index 6. */
const amendable = (registrars: number): Partial<Plan> => ({
  notMembers: 4,
  terms: [
    turnout(2),
    term(TermTag.registrars, u8(registrars)),
    term(TermTag.spares, numberToBytesBE(4 - registrars, 4)),
  ],
});

const VALID: [name: string, Partial<Plan>, Partial<Proceedings>][] = [
  ["an early close", {}, { ended_by: "officer", ended_at: "1970-01-01T00:00:01.500Z" }],
  [
    "an early close of version 1",
    { version: 1, notMembers: 0 },
    { ended_by: "officer", ended_at: null },
  ],
  [
    "a close at an extended deadline",
    {
      after: (s) => [s.extension(3000), s.extension(5000)],
      close: (s, h) => s.scheduled(5000, h(2)),
    },
    { deadline: "1970-01-01T00:00:05Z", ended_by: "deadline", ended_at: "1970-01-01T00:00:05Z" },
  ],
  [
    "each kind of amendment",
    {
      before: (s) => [s.amendment(0, 3), s.amendment(3, 5), s.amendment(null, 4)],
      ballots: voters(1, 4, 5),
      after: (s) => [s.amendment(2, null)],
    },
    { amendments: { replaced: 2, added: 1, revoked: 1 } },
  ],
  [
    "an amendment by two registrars",
    { ...amendable(2), before: (s) => [s.amendment(0, 3, [5, 6])], ballots: voters(1, 3) },
    { amendments: { replaced: 1, added: 0, revoked: 0 } },
  ],
];

const INVALID: [name: string, Partial<Plan>, entry: number, cause: RegExp][] = [
  ["a revoked credential", { before: (s) => [s.amendment(1, 3)] }, 3, /revoked or inactive/],
  ["an inactive credential", { ballots: voters(0, 1, 3) }, 3, /revoked or inactive/],
  ["the registrar's ballot", { ballots: voters(0, 1, 6) }, 3, /revoked or inactive/],
  ["revoking a voter", { after: (s) => [s.amendment(1, 3)] }, 4, /has voted/],
  ["revoking an inactive spare", { after: (s) => [s.amendment(3, 4)] }, 4, /not active/],
  ["activating a member", { after: (s) => [s.amendment(null, 2)] }, 4, /inactive spare/],
  ["activating the registrar", { after: (s) => [s.amendment(null, 6)] }, 4, /inactive spare/],
  [
    "activating a revoked spare",
    { after: (s) => [s.amendment(null, 3), s.amendment(3, null), s.amendment(null, 3)] },
    6,
    /inactive spare/,
  ],
  ["an empty amendment", { after: (s) => [s.amendment(null, null)] }, 4, /no credential/],
  ["a member's amendment", { after: (s) => [s.amendment(null, 3, [0])] }, 4, /registrar 1/],
  [
    "one of two registrars, twice",
    { ...amendable(2), after: (s) => [s.amendment(null, 3, [5, 5])] },
    4,
    /registrar 2/,
  ],
  ["an extension to the same time", { after: (s) => [s.extension(2000)] }, 4, /later time/],
  ["one authority twice", { after: (s) => [s.extension(3000, [1, 1])] }, 4, /next authority/],
  [
    "an extension in version 1",
    { version: 1, notMembers: 0, after: (s) => [s.extension(3000)] },
    4,
    /one deadline/,
  ],
  [
    "a close at the old deadline",
    { after: (s) => [s.extension(3000)], close: (s, h) => s.scheduled(2000, h()) },
    5,
    /another deadline/,
  ],
  ["a close by t - 1", { close: (s, h) => s.scheduled(2000, h(), [2]) }, 4, /next authority/],
  [
    "an order for another log",
    { close: (s, h) => s.order(1500, join(h(3).slice(0, 8), h(2).slice(8))) },
    4,
    /does not extend/,
  ],
  [
    "an order below the minimum turnout",
    { before: (s) => [s.amendment(null, 3)], close: (s, h) => s.order(1500, h(3)) },
    5,
    /minimum turnout/,
  ],
  ["a version 1 order", { close: (s) => s.orderVersion1() }, 4, /another version/],
];

describe("both verifiers, on amendments, extensions and closes", AT_ONCE, () => {
  before(() => succeed(`${HOME}quorate`, "--version"));

  for (const [name, plan, expected] of VALID) {
    it(`accept ${name}`, async () => {
      forge(`${folder}/${name}`, { ...amendable(1), ...plan });
      const { ok, yes, proceedings } = await agreedReport(`${folder}/${name}`);
      assert.ok(ok && yes);
      assert.deepEqual(proceedings, { ...proceedings, ...expected });
    });
  }

  for (const [name, plan, entry, cause] of INVALID) {
    it(`refuse ${name}`, async () => {
      forge(`${folder}/${name}`, { ...amendable(1), ...plan });
      const { error } = await agreedReport(`${folder}/${name}`);
      assert.equal(error?.entry, entry);
      assert.match(error.cause, cause);
    });
  }
});
