import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { audit, type Report } from "../src/audit.ts";
import { AT_ONCE, agreedReport, HOME, scratch, succeed } from "./programs.ts";

const folder = scratch();

test("both verifiers give the generator's verdict on each spoiled record", AT_ONCE, async (t) => {
  await succeed(`${HOME}scripts/run-test-program`, "SpoiledRecords", `${folder}/records`);
  const verdicts: Record<string, Report & { entry: number | null }> = JSON.parse(
    readFileSync(`${folder}/records/expected.json`, "utf8"),
  );
  assert.ok(Object.keys(verdicts).length >= 50);
  const checks = Object.entries(verdicts).map(([name, expected], k) =>
    t.test(name, async () => {
      const report = await agreedReport(`${folder}/records/${name}`);
      assert.equal(report.ok, expected.ok);
      assert.equal(report.error?.entry ?? null, expected.entry);
      if (expected.ok || k % 3 === 0) {
        // Many small batches, which finish out of order, give the same report as one.
        assert.deepEqual(await audit(`${folder}/records/${name}`, { cores: 3, batch: 16 }), report);
      }
      if (!expected.ok) return;
      assert.equal(report.ballots, expected.ballots);
      assert.deepEqual(report.yes, expected.yes);
      assert.deepEqual(report.excluded_authorities, expected.excluded_authorities);
    }),
  );
  await Promise.all(checks);
});
