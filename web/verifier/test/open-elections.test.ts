import assert from "node:assert/strict";
import { test } from "node:test";
import { agreedReport, HOME, scratch, succeed, verifier } from "./programs.ts";

const ELECTIONS = [
  { name: "version-2", members: [1, 2, 3, 5, 6, 7, 101], yes: [5, 2, 4] },
  { name: "version-2-release-0.4.0", members: [1, 2, 3, 4, 5, 6, 7, 8], yes: [5, 7] },
  { name: "version-2-release-0.5.0", members: [1, 2, 3, 4, 5, 6, 7, 8], yes: [4, 6] },
  { name: "version-3", members: [1, 2, 3, 4, 5, 6, 7, 8, 9], yes: [12, 12, 10, 14, 0, 15] },
  { name: "version-3-release-0.6.0", members: [1, 2, 3, 4, 5, 13], yes: [5] },
];

for (const { name, members, yes } of ELECTIONS) {
  const folder = scratch();

  test(`the election of ${name} finishes, and both verifiers pass it and its receipts`, async () => {
    await succeed(`${HOME}testdata/${name}/finish`, folder);
    const record = `${folder}/record`;
    const report = await agreedReport(record);
    assert.deepEqual([report.ballots, report.yes], [members.length, yes]);

    const receipts = members.map(
      (member) => `--receipt=${folder}/members/${member}/receipt.tlog-proof`,
    );
    const { stdout } = await verifier(record, ...receipts);
    assert.equal(new Set(JSON.parse(stdout).receipts).size, members.length);
  });
}
