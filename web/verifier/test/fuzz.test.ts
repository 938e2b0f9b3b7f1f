// Changed samples of version 3's formats give a fault or a verdict, and never a crash.
import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { type Bytes, equal, join, nth, Reader, times } from "../src/bytes.ts";
import { readDefinition } from "../src/definition.ts";
import { demandAll } from "../src/equations.ts";
import { Fault } from "../src/fault.ts";
import { Folder } from "../src/files.ts";
import { readManifest } from "../src/manifest.ts";
import { readLayout } from "../src/version-3/layout.ts";
import { Parameters } from "../src/version-3/parameters.ts";
import { HOME } from "./programs.ts";

const VECTORS = `${HOME}testdata/vectors/version-3`;
const { formats } = JSON.parse(readFileSync(`${VECTORS}/vectors.json`, "utf8"));
const sample = (name: string) => Buffer.from(formats[name], "hex");
const { protocol } = readManifest(sample("manifest"));

/** Half of the changes fall in the first bytes, which hold the counts and kinds. */
function changed(good: Bytes, seed: number): Bytes {
  const random = hash("sha256", `fuzz ${seed}`, "buffer");
  const at = random.readUInt32BE(0) % Math.min(good.length, seed % 2 ? 64 : good.length);
  const byte = Uint8Array.of(
    nth([0, 1, 4, 0x80, 0xff, random.readUInt8(4)], random.readUInt8(5) % 6),
  );
  const [before, from, after] = [good.subarray(0, at), good.subarray(at), good.subarray(at + 1)];
  const replaced = [before, byte, after];
  const ways = [[before], [before, after], [before, byte, from], replaced, replaced, replaced];
  return join(...nth(ways, random.readUInt8(6) % ways.length));
}

/** How many changed samples were read without a fault. */
function passing(good: Bytes, runs: number, read: (bytes: Bytes) => unknown): number {
  read(good);
  const samples = times(runs, (seed) => changed(good, seed)).filter((bytes) => !equal(bytes, good));
  return samples.filter((bytes) => {
    try {
      read(bytes);
      return true;
    } catch (error) {
      if (error instanceof Fault) return false;
      throw error;
    }
  }).length;
}

test("term 0x20, changed, is refused or places every index in a band", () => {
  const definition = readDefinition(sample("definition"));
  const { n, t, A, rules, members, spares, layoutTerm: good } = definition;
  assert.ok(good);
  const passed = passing(good, 1000, (layoutTerm) => {
    const p = new Parameters(n, t, A, rules, readLayout({ ...definition, layoutTerm }));
    for (let index = 0; index < members + spares; index++) assert.ok(p.shapeOf(p.bandOf(index)));
  });
  assert.ok(0 < passed && passed < 500, `${passed} passed`);
});

test("a changed manifest is refused", () => {
  assert.equal(passing(sample("manifest"), 100, readManifest), 0);
});

test("a changed ballot is refused", () => {
  const key = new Folder(`${VECTORS}/record`).read("roll").subarray(32 * 3, 32 * 4);
  const check = (bytes: Bytes) =>
    demandAll(protocol.readBallot(bytes, key).equations.map((each) => ({ ...each, entry: 1 })));
  assert.equal(passing(sample("ballot"), 80, check), 0);
});

test("a changed opening is refused or wrong", () => {
  const tally = protocol.newTally();
  const passed = passing(sample("opening").subarray(43, -64), 200, (bytes) => {
    const r = new Reader(bytes);
    const take = tally.readOpening(r, 1);
    r.end("the opening");
    assert.equal(take(new Uint8Array(40)), false);
  });
  assert.ok(passed > 0);
});
