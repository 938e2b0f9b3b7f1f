import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { audit } from "../src/audit.ts";
import { HOME, scratch } from "./programs.ts";

const receipt = `${scratch()}/receipt`;

for (const version of [1, 2]) {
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
