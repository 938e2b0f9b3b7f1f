import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { audit } from "../src/audit.ts";
import { Point, times } from "../src/bytes.ts";
import { decide, PLAIN } from "../src/questions.ts";
import { Search } from "../src/version-3/search.ts";
import { band, forge } from "./forge-version-3.ts";
import { scratch, verifier } from "./programs.ts";

const folder = scratch();

test("a right hint saves the search, and no wrong one changes the counts", async () => {
  forge(`${folder}/small`, {});
  const counted = async (hint: unknown) => {
    let searched = false;
    const progress = (steps: number, most: number) => {
      assert.ok(steps <= most);
      searched = true;
    };
    assert.deepEqual((await audit(`${folder}/small`, { hints: [hint], progress })).yes, [3, 1, 2]);
    return searched;
  };
  assert.equal(await counted({ yes: [3, 1, 2] }), false);
  assert.equal(await counted({ groups: [{ yes: [3, 1, 2] }] }), false);
  // A digit has 3 bits, so the first two borrow from a neighbour and give the right point.
  const wrong = [
    [11, 0, 2],
    [-5, 2, 2],
    [3, 1, 1],
    [3, 1],
    [3, 1.5, 2],
    ["3", 1, 2],
  ];
  for (const hint of [...wrong.map((yes) => ({ yes })), null, 7, { groups: [null], yes: "312" }]) {
    assert.equal(await counted(hint), true, JSON.stringify(hint));
  }
});

test("counts beyond reach give no result and say how to hint, and a hint then gives them", async () => {
  const bands = times(27, (k) => band(0, 2_300_000 + k, 1));
  const record = `${folder}/heavy`;
  forge(record, {
    n: 2,
    t: 2,
    rules: [PLAIN, PLAIN],
    layout: { minimum: 1, quorum: 0n, papers: [2], sections: [[0]], bands },
    ballots: times(27, (k) => ({ answers: [Number(k < 2), Number(k === 26)] })),
    openings: [{ by: 1 }, { by: 2 }],
  });
  const { status, stdout, stderr } = await verifier(record);
  assert.deepEqual([status, JSON.parse(stdout).ok, JSON.parse(stdout).yes], [2, true, null]);
  assert.match(stderr, /^verifier: no result: .*--hint FILE/);

  const yes = [4_600_001, 2_300_026];
  writeFileSync(`${folder}/hint`, `\uFEFF${JSON.stringify({ yes })}\r\n`);
  const hinted = await verifier(record, "--hint", `${folder}/hint`);
  assert.deepEqual([hinted.status, JSON.parse(hinted.stdout).yes], [0, yes]);
  writeFileSync(`${record}/result`, JSON.stringify({ yes }));
  assert.deepEqual((await audit(record)).yes, yes);

  writeFileSync(`${folder}/hint`, "<html>");
  const refused = await verifier(record, "--hint", `${folder}/hint`);
  assert.deepEqual([refused.status, refused.stdout], [2, ""]);
  assert.match(refused.stderr, /not JSON/);
});

test("a few ballots of great weight need no hint", async () => {
  const bands = [band(0, 7, 1), band(0, 30_000_000, 2)];
  forge(`${folder}/few`, {
    layout: { minimum: 1, quorum: 0n, papers: [3], sections: [[0]], bands },
  });
  assert.deepEqual((await audit(`${folder}/few`)).yes, [60_000_007, 30_000_000, 30_000_007]);
});

test("the search finds every sum of a space, and nothing outside it", () => {
  const space = [
    { step: 2, size: 4 },
    { step: 3, size: 3 },
    { step: 64, size: 5 },
  ];
  const sums = times(60, (k) => 2 * (k % 4) + 3 * ((k >> 2) % 3) + 64 * Math.floor(k / 12));
  for (const values of [sums, ...sums.map((value) => [value])]) {
    // Decoding gives other Edwards points for the same elements.
    const targets = [...values, 5000].map((x) =>
      Point.fromBytes(Point.BASE.multiplyUnsafe(BigInt(x)).toBytes()),
    );
    assert.deepEqual(
      new Search(space, targets).run(() => {}),
      [...values, null],
    );
  }
});

test("a majority is exact where its products pass 2^53", () => {
  const rule = { ...PLAIN, p: 65_534, d: 65_535 };
  // Here yes * d is cast * p + 1.
  const [yes, cast] = [65_534 * 2 ** 35 + 1, 65_535 * 2 ** 35 + 1];
  assert.deepEqual(decide([rule], [yes], [cast], true)[0]?.decisions, ["carried"]);
});
