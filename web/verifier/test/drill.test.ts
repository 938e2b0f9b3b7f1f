import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { agreedReport, HOME, scratch, succeed } from "./programs.ts";

const folder = scratch();

test("both verifiers count a drill with a liar and a dead authority as its voters did", async () => {
  await succeed(
    `${HOME}quorate`,
    "drill",
    `${HOME}web/verifier/test/workload.json`,
    "--out",
    folder,
  );
  const drill = JSON.parse(readFileSync(`${folder}/report.json`, "utf8"));
  const report = await agreedReport(`${folder}/board`);
  assert.ok(report.ballots > 256, "the log must pass one full bundle");
  assert.equal(report.ballots, drill.ballots);
  assert.deepEqual(report.yes, drill.expected_yes);
  assert.deepEqual(report.excluded_authorities, [1]);
});
