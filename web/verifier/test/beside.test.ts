import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { audit } from "../src/audit.ts";
import { times } from "../src/bytes.ts";
import { PLAIN } from "../src/questions.ts";
import { band, forge } from "./forge-version-3.ts";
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
    const text = JSON.stringify(right);
    for (const [saved, status] of [
      [`\ufeff{"ballots":77,${text.slice(1).replace(/"ballots":\d+/, "$&.0")}\r\n`, 0],
      [`${text}${" ".repeat(600_000)}${version === 2 ? "junk" : ""}`, 3],
      [Buffer.from(`\ufeff${text}`, "utf16le"), 3],
    ] as const) {
      writeFileSync(`${copy}/result`, saved);
      assert.deepEqual(await both(), [status, status], `${saved}`.slice(0, 40));
    }
    for (const field of Object.keys(right)) {
      change({ [field]: [7] });
      assert.equal((await audit(copy)).beside?.[0]?.verdict, "wrong", field);
    }
  });
}

test("a mirror's result of two parts lists the authorities part by part, and passes", async () => {
  const sections = times(6, () => [0]);
  const last = { part: 1, groups: [[5]] };
  forge(`${folder}/parts`, {
    n: 3,
    t: 2,
    A: 1,
    rules: times(171, () => PLAIN),
    layout: {
      minimum: 1,
      quorum: 0n,
      papers: [171],
      sections,
      bands: times(6, (s) => band(s, 1, 1)),
    },
    ballots: times(6, (s) => ({ answers: times(171, (q) => Number(q === s)) })),
    groups: times(5, (s) => [s]),
    openings: [{ by: 1, ...last }, { by: 3 }, { by: 3, ...last }, { by: 2 }],
  });
  const copy = `${folder}/parts-copy`;
  assert.equal((await quorate("mirror", `${folder}/parts`, "--out", copy)).status, 0);
  assert.deepEqual(JSON.parse(readFileSync(`${copy}/result`, "utf8")).used, [3, 2, 1]);
  const { yes, beside } = await audit(copy);
  assert.deepEqual([yes, beside], [times(171, (q) => Number(q < 6)), undefined]);
});

test("a receipt that cannot be checked leaves the record valid, and is not called wrong", async () => {
  const { status, stdout } = await verifier(frozen(2), `--receipt=${folder}/absent`);
  const { ok, receipts, beside } = JSON.parse(stdout);
  assert.deepEqual([status, ok, receipts, beside[0].verdict], [2, true, [null], "unknown"]);
});
