import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { audit } from "../src/audit.ts";
import { demandAll } from "../src/equations.ts";
import { readManifest } from "../src/manifest.ts";
import { HOME, scratch } from "./programs.ts";

const receipt = `${scratch()}/receipt`;

for (const version of [1, 2, 3]) {
  test(`the frozen record and receipt of version ${version} pass`, async () => {
    const folder = `${HOME}testdata/vectors/version-${version}`;
    const { id, ballots, yes, decisions, formats } = JSON.parse(
      readFileSync(`${folder}/vectors.json`, "utf8"),
    );
    writeFileSync(receipt, formats.receipt, "hex");
    const report = await audit(`${folder}/record`, { id, receipts: [receipt] });
    assert.equal(report.error, undefined);
    assert.deepEqual(
      [report.ballots, report.yes, report.questions?.map((q) => q.decisions), report.receipts],
      [ballots, yes, decisions, [1]],
    );
  });
}

test("the ballot of each frozen session of version 3 passes", () => {
  const sessions = JSON.parse(
    readFileSync(`${HOME}testdata/vectors/version-3/sessions.json`, "utf8"),
  );
  assert.equal(sessions.length, 5);
  for (const { formats } of sessions) {
    const sample = (name: string) => Buffer.from(formats[name], "hex");
    const { protocol } = readManifest(sample("manifest"));
    const { equations } = protocol.readBallot(
      sample("ballot"),
      sample("roll_proof").subarray(6, 38),
    );
    demandAll(equations.map((equation) => ({ ...equation, entry: 1 })));
  }
});
