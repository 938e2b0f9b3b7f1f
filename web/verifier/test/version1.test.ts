import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { times } from "../src/bytes.ts";
import { agreedReport, HOME, scratch, succeed, verifier } from "./programs.ts";

const folder = scratch();

test("an election begun on version 1 finishes, and both verifiers pass it and its receipts", async () => {
  await succeed(`${HOME}testdata/version-1/finish`, folder);
  const record = `${folder}/record`;
  const report = await agreedReport(record);
  assert.deepEqual([report.ballots, report.yes], [8, [5, 3, 5]]);

  const receipt = (member: number) => `${folder}/members/${member}/receipt.tlog-proof`;
  const all = await verifier(record, ...times(8, (k) => `--receipt=${receipt(k + 1)}`));
  assert.deepEqual(JSON.parse(all.stdout).receipts, [1, 2, 3, 4, 5, 6, 7, 8]);

  const good = readFileSync(receipt(5), "utf8");
  const saved = `Receipt for a ballot in: Assemblée\nSaved on 5 May.\n\n${good}`;
  for (const text of [saved, `\uFEFF${good}`, saved.replaceAll("\n", "\r\n")]) {
    writeFileSync(`${folder}/saved`, text);
    const { stdout } = await verifier(record, `--receipt=${folder}/saved`);
    assert.deepEqual(JSON.parse(stdout).receipts, [5]);
  }
  for (const bad of [good.replace("index 5", "index 4"), good.replace(/(index 5\n).*\n/, "$1")]) {
    writeFileSync(`${folder}/changed`, bad);
    const both = [`--receipt=${folder}/changed`, `--receipt=${receipt(1)}`];
    const { status, stdout, stderr } = await verifier(record, ...both);
    const { ok, yes, receipts } = JSON.parse(stdout);
    assert.deepEqual([status, ok, yes, receipts], [3, true, [5, 3, 5], [null, 1]]);
    assert.match(stderr, /changed: the receipt/);
  }
});
