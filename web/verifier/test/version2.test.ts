import assert from "node:assert/strict";
import { test } from "node:test";
import { agreedReport, HOME, scratch, succeed, verifier } from "./programs.ts";

const folder = scratch();

test("an election begun on version 2 finishes, and both verifiers pass it and its receipts", async () => {
  await succeed(`${HOME}testdata/version-2/finish`, folder);
  const record = `${folder}/record`;
  const report = await agreedReport(record);
  assert.deepEqual([report.ballots, report.yes], [8, [5, 3, 5]]);

  const receipts = [1, 2, 3, 5, 6, 7, 101, 102].map(
    (member) => `--receipt=${folder}/members/${member}/receipt.tlog-proof`,
  );
  const { stdout } = await verifier(record, ...receipts);
  assert.equal(new Set(JSON.parse(stdout).receipts).size, 8);
});
