import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { agreedReport, HOME, scratch, succeed, verifier } from "./programs.ts";

const folder = scratch();

const VOTES = [
  { name: "shed", members: [1, 2, 3, 4], yes: [3] },
  { name: "fence", members: [1, 2, 3, 4, 5], yes: [4] },
];

test("the hosted votes of release 0.7.0 go on, and both verifiers pass them and their receipts", async () => {
  await succeed(`${HOME}testdata/standing-service-0.7.0/finish`, folder);
  const names = readFileSync(`${folder}/names`, "utf8");
  for (const { name, members, yes } of VOTES) {
    const vote = names.match(new RegExp(`^${name}=(.+)$`, "m"))?.[1];
    const record = `${folder}/desk/votes/${vote}/site/record`;
    const report = await agreedReport(record);
    assert.deepEqual([report.ballots, report.yes], [members.length, yes]);

    const receipts = members.map(
      (member) => `--receipt=${folder}/members/${vote}/${member}/receipt.tlog-proof`,
    );
    const { stdout } = await verifier(record, ...receipts);
    assert.equal(new Set(JSON.parse(stdout).receipts).size, members.length);
  }
});
