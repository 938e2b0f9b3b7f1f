// Seeded damage to what the page reads from members and from sealers.
import assert from "node:assert/strict";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import {
  at,
  type Bytes,
  concat,
  header,
  Invalid,
  Tag,
  times,
  u8,
  u16,
  unlessInvalid,
} from "../src/protocol/bytes.ts";
import { checkEscrowKeys } from "../src/protocol/escrow/keys.ts";
import { Point } from "../src/protocol/group.ts";
import { readGreeting } from "../src/protocol/line.ts";
import { type Manifest, readManifest } from "../src/protocol/manifest.ts";
import { readMasks, readOpened, UnwrapKey } from "../src/protocol/relay.ts";
import { FalseMasks } from "../src/protocol/session.ts";
import { shapeOf } from "../src/protocol/shape.ts";
import { findReceipt, findReceipts, hasWordsAbove } from "../src/ui/pasted.ts";
import { java, ROOT } from "./support/programs.ts";
import { openedSession } from "./support/sealer.ts";
import { honestly, SECTIONS, smallElection } from "./support/small-election.ts";

let seed = 1;
function below(limit: number): number {
  seed = (seed * 48_271) % 2_147_483_647;
  return seed % limit;
}

const generated = readFileSync(`${ROOT}tlog/src/test/resources/receipts.txt`, "utf8");
const accepted = /^accept \S+ \S+ (\S+)$/m.exec(generated)?.[1] ?? "";
const RECEIPT = Buffer.from(accepted, "base64").toString();

/** What mail programs do, none of which may matter. */
const MAILINGS: ((text: string) => string)[] = [
  (text) => text.replaceAll("\n", "\r\n"),
  (text) => text.replaceAll("\n", "\n\n"),
  (text) => text.replaceAll("\n", " "),
  (text) => text.replace(/^/gm, "> "),
  (text) => text.replaceAll("—", "--"),
  (text) => text.replaceAll(" ", "\u00a0"),
  (text) => text.replace(/([A-Za-z0-9+/]{70})(?=[A-Za-z0-9+/]{10,}=)/g, "$1\n"),
  (text) => `\ufeffHello,\n\n${text}\n-- \nSent from my phone\u200e`,
];

const mailed = (text: string) =>
  times(below(3), () => at(MAILINGS, below(MAILINGS.length))).reduce((t, step) => step(t), text);

function damaged(text: string): string {
  const place = below(text.length);
  const put = at(["", " ", "\n", "A", "=", "-", ">", "é", "1", "— x AAAA\n"], below(10));
  return text.slice(0, place) + put + text.slice(place + at([0, 1, 1, 40, 9999], below(5)));
}

test("a real receipt survives wrapping at any width", () => {
  const { formats } = JSON.parse(
    readFileSync(`${ROOT}testdata/vectors/version-2/vectors.json`, "utf8"),
  );
  const proof = Buffer.from(formats.receipt, "hex").toString();
  for (let width = 22; width < 200; width++) {
    const text = proof.replace(new RegExp(`.{${width}}(?=.)`, "g"), "$&\n");
    assert.deepEqual(findReceipt(text), { proof }, text);
  }
});

test("a receipt survives the mail", () => {
  for (const text of times(200, () => mailed(RECEIPT))) {
    assert.deepEqual(findReceipt(text), { proof: RECEIPT }, text);
  }
});

test("a mention of the header is no receipt, and hides no damaged one (B1761)", () => {
  const line = "c2sp.org/tlog-proof@v1";
  const mention = `Copy from the line ${line} on.\n`;
  for (const text of [mention + RECEIPT, RECEIPT + mention, `${line}\nis first:\n${RECEIPT}`]) {
    assert.deepEqual(findReceipts(text), [{ proof: RECEIPT }], text);
    assert.equal(hasWordsAbove(text), !text.startsWith(RECEIPT), text);
  }
  for (const cut of [RECEIPT.replace(/index \d+/, ""), `${line}\nindex`]) {
    assert.deepEqual(findReceipts(mention + RECEIPT + cut), [
      { proof: RECEIPT },
      { lacks: "index" },
    ]);
  }
  assert.deepEqual(findReceipts(mention + mention), [{ lacks: "index" }]);
});

test("the page and the command find the same receipt in a damaged text, or both none", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "quorate-pasted-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const base64 = (text: string) => Buffer.from(text).toString("base64");
  const texts = times(3000, () => mailed(damaged(RECEIPT)));
  writeFileSync(join(folder, "texts"), `${texts.map(base64).join("\n")}\n`);
  const source = `${ROOT}web/page/test/support/FindReceipts.java`;
  const theirs = (await java(source, join(folder, "texts"))).split("\n");
  for (const [i, text] of texts.entries()) {
    const found = findReceipt(text);
    assert.equal("proof" in found ? base64(found.proof) : "-", theirs[i], text);
  }
});

test("a sealer's damaged delivery is refused or read, and its notes never open", () => {
  const authority = { sessionKey: Point.BASE.toBytes() };
  const manifest = { id: new Uint8Array(32), authorities: [authority, authority] } as Manifest;
  const key = new UnwrapKey(manifest);
  const blob = (size: number) => concat(u16(size), Uint8Array.from(times(size, () => below(256))));
  const delivery = concat(u8(2), u8(1), blob(1200), u8(2), blob(3), blob(0));
  let notes = 0;
  for (let i = 0; i < 300; i++) {
    const changed = delivery.with(at([0, 1, 2, 3, 1204, 1205, 1206], below(7)), below(5));
    const cut = changed.slice(0, below(2) ? undefined : below(changed.length));
    readOpened(manifest, concat(header(Tag.opened), blob(2), cut));
    for (const [j, note] of readMasks(manifest, concat(header(Tag.delivery), cut))?.notes ?? []) {
      assert.equal(
        key.unwrap({ name: new Uint8Array(37), seedHash: () => new Uint8Array(32) }, j, note),
        undefined,
      );
      notes++;
    }
  }
  assert.ok(notes > 0);
});

test("a damaged greeting is refused or read", () => {
  const { formats } = JSON.parse(
    readFileSync(`${ROOT}testdata/vectors/version-2/vectors.json`, "utf8"),
  );
  const manifest = { authorities: { length: 5 } } as Manifest;
  const right = Uint8Array.from(Buffer.from(formats.greeting, "hex"));
  readGreeting(manifest, right);
  const refused = times(500, () => {
    const changed = right.with(below(Math.min(80, right.length)), below(256));
    const cut = changed.slice(0, below(2) ? undefined : below(80));
    return unlessInvalid(() => readGreeting(manifest, cut)) === undefined;
  });
  assert.deepEqual(new Set(refused), new Set([true, false]));
});

/** One byte is changed, or the end is cut off or lengthened. */
function spoiled(bytes: Bytes): Bytes {
  const place = below(bytes.length);
  const changed = bytes.with(place, at(bytes, place) ^ (below(2) ? 1 << below(8) : 1 + below(255)));
  return at([changed, changed, changed, bytes.slice(0, place), concat(bytes, u8(0))], below(5));
}

test("a damaged term of sections is refused, or gives every index a shape", () => {
  const { entry } = smallElection(honestly, SECTIONS);
  const [, term] = at(SECTIONS, SECTIONS.length - 1);
  const start = Buffer.from(entry).indexOf(term);
  const refused = times(1500, () => {
    const changed = entry.slice();
    changed.set(spoiled(term), start);
    const manifest = unlessInvalid(() => readManifest(changed, bytesToHex(sha256(changed))));
    for (const index of times(manifest?.rollSize ?? 0, (i) => i)) {
      const { lanes, layout } = shapeOf(manifest ?? assert.fail(), index);
      assert.equal(lanes.at(-1)?.to ?? 0, layout.answers);
    }
    return manifest === undefined;
  });
  assert.deepEqual(new Set(refused), new Set([true, false]));
});

test("a damaged escrow key or proof is refused", () => {
  const { manifest } = smallElection();
  for (let i = 0; i < 100; i++) {
    const changed = spoiled(at(manifest.contributions, 0));
    // The manifest's reader gives each its size.
    if (changed.length !== 96) continue;
    const contributions = manifest.contributions.with(0, changed);
    assert.throws(() => checkEscrowKeys({ ...manifest, contributions }), Invalid);
  }
});

test("a damaged mask, commit reply or seal reply of version 3 is a lie, and gives no ballot", () => {
  const election = smallElection();
  for (let i = 0; i < 60; i++) {
    const bend = (step: number, reply: Bytes) => (i % 3 === step ? spoiled(reply) : reply);
    const { session, sealer } = openedSession(election, [7, 1, 4].slice(0, 1 + below(3)));
    const cast = () => {
      session.takeMask(7, bend(0, sealer.maskReply(7)));
      const { reply, seal } = sealer.commit(session.commit([true, false, true]));
      session.finish(bend(2, seal(session.respond(bend(1, reply)))));
    };
    assert.throws(
      cast,
      i % 3 === 0 ? (e) => e instanceof Invalid || e instanceof FalseMasks : Invalid,
    );
  }
});
