import assert from "node:assert/strict";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { challenge } from "../src/algebra.ts";
import { audit } from "../src/audit.ts";
import { Fn, join, Point } from "../src/bytes.ts";
import { readManifest } from "../src/manifest.ts";
import { addPaper } from "../src/version-3/paper.ts";
import { HOME, scratch } from "./programs.ts";

const folder = `${HOME}testdata/vectors/version-3-terms`;
const { id, votes, decisions } = JSON.parse(readFileSync(`${folder}/vectors.json`, "utf8"));
const file = (name: string) => readFileSync(`${folder}/record/${name}`);
const copy = `${scratch()}/record`;

test("the frozen record with the later terms gives the totals of online and paper", async () => {
  const { error, beside, questions, paper } = await audit(`${folder}/record`, { id });
  assert.deepEqual([error, beside], [undefined, undefined]);
  assert.equal(questions?.map((q) => q.votes).join(";"), votes);
  assert.equal(questions?.map((q) => q.decisions).join(";"), decisions);
  assert.deepEqual(paper, { verified: false, ballots: 5, weight: 13, withheld: [6] });
});

test("with changed paper counts, or none, the record is valid and decides nothing", async () => {
  for (const [name, at] of [
    ["paper", 150],
    ["envelopes", 9],
  ] as const) {
    cpSync(`${folder}/record`, copy, { recursive: true });
    writeFileSync(
      `${copy}/${name}`,
      file(name).map((byte, i) => (i === at ? byte ^ 4 : byte)),
    );
    const { ok, questions, beside } = await audit(copy, { id });
    assert.deepEqual([ok, questions, beside?.[0]?.verdict], [true, null, "wrong"]);
  }
  rmSync(`${copy}/paper`);
  const { ok, questions, beside } = await audit(copy, { id });
  assert.deepEqual([ok, questions, beside], [true, null, undefined]);
});

test("an envelope of a member who may not use paper is refused", () => {
  const close = { size: 9, root: file("paper").subarray(18, 50) };
  const online = {
    yes: [],
    cast: [],
    used: [],
    tooLight: false,
    ballots: 6,
    close,
    mayUsePaper: (index: number) => index !== 13,
    envelopeKey: () => assert.fail("version 1 has no signed envelopes"),
  };
  assert.throws(
    () => addPaper(readManifest(file("manifest")), online, file("paper"), file("envelopes")),
    /envelope 13/,
  );
});

const signedRecord = `${HOME}testdata/vectors/paper-2/record`;

test("a deputy's counts pass, unless an appointment or an envelope is not signed (B1044, B1046, B1047)", async () => {
  const [counts, envelopes] = [
    readFileSync(`${signedRecord}/paper`),
    readFileSync(`${signedRecord}/envelopes`),
  ];
  const key = /signing\W+([0-9a-f]{64})/.exec(
    readFileSync(`${signedRecord}/../deputy.key`, "utf8"),
  )?.[1];
  const secret = Fn.fromBytes(Buffer.from(`${key}`, "hex"));
  const hashAt = 2 + 2 * 97 + 8 + 40;
  const signedAgain = async (change: (body: Buffer, listed: Buffer) => unknown) => {
    const [body, listed] = [Buffer.from(counts.subarray(0, -64)), Buffer.from(envelopes)];
    change(body, listed);
    body.set(sha256(listed), hashAt);
    const R = Point.BASE.toBytes();
    const electionId = sha256(readFileSync(`${signedRecord}/manifest`));
    const c = challenge(R, Point.BASE.multiply(secret).toBytes(), "paper-counts", electionId, body);
    cpSync(signedRecord, `${copy}-2`, { recursive: true });
    writeFileSync(`${copy}-2/paper`, join(body, R, Fn.toBytes(Fn.create(1n + c * secret))));
    writeFileSync(`${copy}-2/envelopes`, listed);
    const { questions, beside } = await audit(`${copy}-2`);
    return beside?.[0]?.cause ?? `${questions?.[0]?.votes}`;
  };
  assert.equal(await signedAgain(() => {}), "3,2");
  assert.match(await signedAgain((body) => body.writeUInt8(2, 2)), /authority 2 has not appointed/);
  // The owners are 4, 5 and 8, and each one's letter takes 68 bytes.
  const third = (owner: number, letter: number) => (_: Buffer, listed: Buffer) =>
    listed.writeUInt32BE(owner, 14) + listed.writeUInt32BE(letter, 18 + 2 * 68);
  assert.match(await signedAgain(third(6, 6)), /envelope 6 is not signed/);
  assert.match(await signedAgain(third(6, 2)), /is not hers/);
  assert.match(await signedAgain(third(9, 3)), /cancelled/);
});
