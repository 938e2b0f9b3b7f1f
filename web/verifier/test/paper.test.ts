import assert from "node:assert/strict";
import { cpSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { audit } from "../src/audit.ts";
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
  };
  assert.throws(
    () => addPaper(readManifest(file("manifest")), online, file("paper"), file("envelopes")),
    /envelope 13/,
  );
});
