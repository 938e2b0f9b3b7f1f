import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { audit } from "../src/audit.ts";
import { HOME, quorate, scratch, verifier } from "./programs.ts";

const folder = scratch();
const frozen = (version: number) => `${HOME}testdata/vectors/version-${version}/record`;

for (const version of [2, 3]) {
  test(`both verifiers report a wrong result file of version ${version}, and pass the record`, async () => {
    const copy = `${folder}/copy-${version}`;
    assert.equal((await quorate("mirror", frozen(version), "--out", copy)).status, 0);
    const both = async () => {
      const runs = await Promise.all([verifier(copy), quorate("audit", copy, "--json")]);
      for (const { stdout } of runs) assert.equal(JSON.parse(stdout).ok, true);
      return runs.map(({ status }) => status);
    };
    assert.deepEqual(await both(), [0, 0]);
    const right = JSON.parse(readFileSync(`${copy}/result`, "utf8"));
    const change = (field: object) =>
      writeFileSync(`${copy}/result`, JSON.stringify({ ...right, ...field }));
    change({ yes: right.yes.map((count: number) => count ^ 1) });
    assert.deepEqual(await both(), [3, 3]);
    for (const field of Object.keys(right)) {
      change({ [field]: [7] });
      assert.equal((await audit(copy)).beside?.[0]?.verdict, "wrong", field);
    }
  });
}

test("a receipt that cannot be checked leaves the record valid, and is not called wrong", async () => {
  const { status, stdout } = await verifier(frozen(2), `--receipt=${folder}/absent`);
  const { ok, receipts, beside } = JSON.parse(stdout);
  assert.deepEqual([status, ok, receipts, beside[0].verdict], [2, true, [null], "unknown"]);
});
