import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { audit } from "../src/audit.ts";
import { tilePath } from "../src/files.ts";
import { forge } from "./forge.ts";
import { scratch, verifier } from "./programs.ts";

const folder = scratch();

test("a bad record gets exit status 1, and a message with the entry and cause", async () => {
  forge(`${folder}/bad`, { ballots: [{ answers: [1, 1, 1] }, { answers: [0, 2, 0] }] });
  const { status, stderr } = await verifier(`${folder}/bad`);
  assert.equal(status, 1);
  assert.equal(stderr, "verifier: entry 2: the proof that every answer is 0 or 1 fails\n");
});

test("--election accepts the record's own id and no other", async () => {
  forge(`${folder}/good`, {});
  const id = (await audit(`${folder}/good`)).election ?? "";
  assert.equal((await verifier(`${folder}/good`, "--election", id)).status, 0);
  assert.equal((await verifier(`${folder}/good`, "--election", "0".repeat(64))).status, 1);
});

test("a wrong command line gets exit status 2 and no verdict", async () => {
  for (const args of [[], [`${folder}/absent`], [folder, "--election", "12"], [folder, "--what"]]) {
    const { status, stdout, stderr } = await verifier(...args);
    assert.deepEqual([status, stdout], [2, ""]);
    assert.match(stderr, /^verifier: /);
  }
});

test("a changed byte in any file gives a refusal, never a crash", async () => {
  forge(`${folder}/bytes`, {});
  const names = ["manifest", "policy", "roll", "tables/2", "checkpoint"];
  for (const name of [...names, tilePath("entries", 0, 7), tilePath(0, 0, 7)]) {
    const path = `${folder}/bytes/${name}`;
    const good = readFileSync(path);
    for (let at = 0; at < good.length; at += Math.ceil(good.length / 8)) {
      writeFileSync(
        path,
        good.map((byte, k) => (k === at ? byte ^ 0x41 : byte)),
      );
      assert.equal((await audit(`${folder}/bytes`)).ok, false, `${name} at ${at}`);
    }
    writeFileSync(path, good);
  }
  assert.equal((await audit(`${folder}/bytes`)).ok, true);
});

test("tile numbers are written in groups of three digits", () => {
  assert.equal(tilePath(0, 5, 256), "tile/0/005");
  assert.equal(tilePath("entries", 16_406, 3), "tile/entries/x016/406.p/3");
  assert.equal(tilePath(1, 1_000_000, 256), "tile/1/x001/x000/000");
});
