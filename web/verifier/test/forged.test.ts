import assert from "node:assert/strict";
import { before, describe, it } from "node:test";
import { type Bytes, join, utf8 } from "../src/bytes.ts";
import { Slot } from "../src/versions-1-and-2/ballot.ts";
import { type BallotPlan, forge, type Plan } from "./forge.ts";
import { AT_ONCE, agreedReport, HOME, scratch, succeed } from "./programs.ts";
import { term } from "./record.ts";

const folder = scratch();
const { fresh, standby, clear, padded } = Slot;
const BUNDLE = "tile/entries/000.p/7";
const LEAVES = "tile/0/000.p/7";

const oneBallot = (plan: Partial<BallotPlan>) => ({ ballots: [{ answers: [1, 0, 1], ...plan }] });
const junkTable = {
  tableEntry: (honest: Bytes, j: number) => (j === 2 ? honest.fill(255) : honest),
};

/** Changes a file's bytes, and moves it if a new name is given. */
function change(
  files: Map<string, Bytes>,
  name: string,
  to: (old: Bytes) => Bytes,
  newName = name,
) {
  const old = files.get(name);
  assert.ok(old && files.delete(name));
  files.set(newName, to(old));
}

const head = (to: (text: string) => string): Partial<Plan> => ({
  edit: (files) => change(files, "checkpoint", (old) => utf8(to(Buffer.from(old).toString()))),
});

const onlyFullTiles: Partial<Plan> = {
  edit: (files) => {
    change(files, BUNDLE, (old) => join(old, new Uint8Array(249 * 2)), "tile/entries/000");
    change(files, LEAVES, (old) => join(old, new Uint8Array(249 * 32)), "tile/0/000");
  },
};

const ALL = [3, 1, 2];
const VALID: [name: string, Partial<Plan>, yes: number[] | null, excluded?: number[]][] = [
  ["three authorities and a short last lane", {}, ALL],
  ["a quorum of 4 of 6 replicas", { replicas: 6, quorum: 4 }, ALL],
  ["a time zone that no database has", { zone: "Mars/Olympus" }, ALL],
  ["IPv6 addresses", { address: (port) => `[::1]:${port}` }, ALL],
  ["a stranger's signature line", head((text) => `${text}\u2014 x AAAAAAA=\n`), ALL],
  ["full tiles in place of partial ones", onlyFullTiles, ALL],
  ["a standby slot", oneBallot({ slots: [padded] }), [1, 0, 1]],
  ["a version 1 standby slot", { ...oneBallot({ slots: [standby] }), version: 1 }, [1, 0, 1]],
  [
    "a clear slot for a junk table",
    { ...oneBallot({ slots: [fresh, clear] }), ...junkTable },
    [1, 0, 1],
  ],
  [
    "an opening of another size",
    { openings: [{ by: 1, size: 0n }, { by: 2 }, { by: 3 }] },
    ALL,
    [1],
  ],
  [
    "an opening of another root",
    { openings: [{ by: 1, root: new Uint8Array(32) }, { by: 2 }] },
    null,
    [1],
  ],
  [
    "a liar's right opening",
    { openings: [{ by: 1, addToSum: 1n }, { by: 1 }, { by: 2 }] },
    ALL,
    [1],
  ],
];

const INVALID: [name: string, Partial<Plan>, entry: number | null, cause: RegExp][] = [
  ["a sealed answer of 2", oneBallot({ answers: [2, 0, 0] }), 1, /0 or 1/],
  ["a sealed answer of -1", oneBallot({ answers: [0, 0, -1] }), 1, /0 or 1/],
  ["a committed share off the polynomial", oneBallot({ add: { share: 1n } }), 1, /not a sharing/],
  ["errors in z1 and z2 that cancel", oneBallot({ add: { z1: 1n, z2: -1n } }), 1, /0 or 1/],
  ["errors in tau and z2 that cancel", oneBallot({ add: { tau: 1n, z2: -1n } }), 1, /committed/],
  [
    "errors in two ballots that cancel",
    { ballots: [1n, -1n].map((z2) => ({ answers: [1, 0, 1], add: { z2 } })) },
    1,
    /not a sharing/,
  ],
  ["t slots that are not fresh", oneBallot({ slots: [fresh, padded, clear] }), 1, /not fresh/],
  [
    "a standby slot not in the table",
    { ...oneBallot({ slots: [fresh, padded] }), ...junkTable },
    1,
    /table entry/,
  ],
  [
    "pads taken at her own point",
    oneBallot({ slots: [padded], add: { x: 1n } }),
    1,
    /not a sharing/,
  ],
  ["one pad in version 2", oneBallot({ slots: [standby] }), 1, /another version/],
  [
    "three pads in version 1",
    { ...oneBallot({ slots: [padded] }), version: 1 },
    1,
    /another version/,
  ],
  ["no minimum turnout", { terms: [] }, 0, /turnout is missing/],
  ["an unknown term", { terms: [term(1, new Uint8Array(4)), term(255, utf8(""))] }, 0, /unknown/],
  ["version 3's term", { terms: [term(1, new Uint8Array(4)), term(0x20, utf8(""))] }, 0, /unknown/],
  ["an order with no officer", { officer: null }, 4, /no officer/],
  ["an opening's size of 2^63", { openings: [{ by: 1, size: 2n ** 63n }] }, 5, /2\^63/],
  ["a policy of 5 of 6 replicas", { replicas: 6, quorum: 5 }, null, /policy/],
  ["port 0", { address: () => "localhost:0" }, 0, /host:port/],
  ["a slash in a host", { address: (port) => `a/b:${port}` }, 0, /host:port/],
  ["no log signature", head((text) => text.replace(/\u2014 quorate.*\n/, "")), null, /no log/],
  ["a repeated cosignature", head((text) => `${text}${text.split("\n").at(-2)}\n`), null, /twice/],
  [
    "a no-break space in a key name",
    head((text) => `${text}\u2014 x\u00a0y AAAAAAA=\n`),
    null,
    /malformed/,
  ],
  [
    "loose base64 on a stranger's line",
    head((text) => `${text}\u2014 x AAAAAAB=\n`),
    null,
    /base64/,
  ],
  [
    "a bundle cut short",
    { edit: (files) => change(files, BUNDLE, (old) => old.slice(0, -1)) },
    0,
    /end inside/,
  ],
  ["no manifest", { edit: (files) => files.delete("manifest") }, null, /missing/],
];

describe("both verifiers, on records forged with every key", AT_ONCE, () => {
  before(() => succeed(`${HOME}quorate`, "--version"));

  for (const [name, plan, yes, excluded = []] of VALID) {
    it(`accept ${name}`, async () => {
      forge(`${folder}/${name}`, plan);
      const report = await agreedReport(`${folder}/${name}`);
      assert.deepEqual([report.ok, report.yes, report.excluded_authorities], [true, yes, excluded]);
    });
  }

  for (const [name, plan, entry, cause] of INVALID) {
    it(`refuse ${name}`, async () => {
      forge(`${folder}/${name}`, plan);
      const { error } = await agreedReport(`${folder}/${name}`);
      assert.equal(error?.entry, entry);
      assert.match(error.cause, cause);
    });
  }
});
