// Whose word the pages take for the result. The record is the frozen one of the test vectors.
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { beforeEach, test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { Board } from "../src/client/board.ts";
import { isPossible } from "../src/client/figures.ts";
import { MIRROR, NO_REPLY } from "../src/client/network.ts";
import { checkReceipt } from "../src/client/receipt-check.ts";
import { PublicRecord } from "../src/client/record.ts";
import { type Ending, fetchEnding } from "../src/client/result.ts";
import { hasEnded, KnownEnding } from "../src/device/known-ending.ts";
import { at, type Bytes, concat, times, u8, utf8 } from "../src/protocol/bytes.ts";
import { readManifest } from "../src/protocol/manifest.ts";
import { leafHash, nodeHash, type TreeHead } from "../src/tlog/merkle.ts";
import { writeReceipt } from "../src/tlog/receipt.ts";
import { TiledLog } from "../src/tlog/tiles.ts";
import { ROOT } from "./support/programs.ts";

const FOLDER = `${ROOT}/testdata/vectors/version-2`;
const { id, formats, yes: counts } = JSON.parse(readFileSync(`${FOLDER}/vectors.json`, "utf8"));
const manifest = readManifest(new Uint8Array(readFileSync(`${FOLDER}/record/manifest`)), id);

/** What the mirror and every counter publish, where they exist. No replica answers. */
type Published = { mirror?: object; counters?: object; election?: string };

function boardWith({ mirror, counters, election = id }: Published) {
  const json = (value: object) => ({ status: 200, body: utf8(JSON.stringify(value)) });
  return new Board(manifest, async ({ address, path }) => {
    if (address === MIRROR) {
      if (mirror && path === "/result") return json(mirror);
      const file = `${FOLDER}/record${path}`;
      if (mirror && existsSync(file)) return { status: 200, body: readFileSync(file) };
    } else if (counters && manifest.authorities.some(({ counter }) => counter === address)) {
      return json(path === "/result" ? counters : { election });
    }
    return NO_REPLY;
  });
}

const record = new PublicRecord(manifest, boardWith({ mirror: {} }).network);
const used = times(manifest.threshold, (i) => i + 1);
const right = await record.inMirror(async (log) => {
  const size = ((await record.ending(log))?.close.position ?? 0) + 1;
  const root = bytesToHex(await log.rootAt(size));
  return { state: "final", ballots: 3, yes: counts, used, close_size: size, close_root: root };
});
const turned = { ...right, yes: counts.with(0, 0) };
const device = () => new KnownEnding(id, 0, (result) => isPossible(manifest, result));
const yes = (ending: Ending | undefined) => ending?.count.result?.yes;

beforeEach(() => {
  const kept: Record<string, string> = {};
  const localStorage = {
    getItem: (key: string) => kept[key] ?? null,
    setItem: (key: string, value: string) => Object.assign(kept, { [key]: value }),
  };
  Object.defineProperty(globalThis, "localStorage", { value: localStorage, configurable: true });
});

test("the site's copy stands in only while the authorities give no result", async () => {
  assert.deepEqual(yes(await fetchEnding(boardWith({ mirror: right }))), counts);
  assert.deepEqual(yes(await fetchEnding(boardWith({ mirror: turned, counters: right }))), counts);
});

test("figures that no ballots could give are no result, whoever publishes them", async () => {
  const damages = [
    { yes: counts.with(0, 4) },
    { yes: counts.slice(1) },
    { yes: [...counts, 0] },
    { yes: counts.with(1, null) },
    { yes: counts.with(0, -1) },
    { yes: counts.with(0, 1.5) },
    { yes: counts.with(1, 3) }, // Yes and no add up to more than the ballots.
    { yes: counts.with(3, 3) }, // So do the options of a question that takes one.
    { yes: [...counts.slice(0, 6), 2, 2, 2, 2, 1] }, // More marks than the voters had.
    { yes: [...counts.slice(0, 6), 1, 0, 0, 0, 1] }, // Two voted, and one mark.
    { yes: undefined },
    { ballots: manifest.members + 1 },
    { ballots: right?.close_size },
    { groups: [{ turnout: { weight: 3, cast: [4] } }] },
    { groups: [{ turnout: { weight: 2, cast: [3] } }] },
    { proceedings: { amendments: { added: manifest.rollSize, revoked: 0 } } },
    { used: [] },
    { used: used.with(0, 99) },
  ];
  for (const damage of damages) {
    const [damaged, what] = [{ ...right, ...damage }, JSON.stringify(damage)];
    assert.equal(yes(await fetchEnding(boardWith({ mirror: damaged }))), undefined, what);
    assert.equal(yes(await fetchEnding(boardWith({ counters: damaged }))), undefined, what);
  }
});

test("a damaged result that a device has stored gives way to the mended one", async () => {
  const mended = await fetchEnding(boardWith({ mirror: right }));
  const count = { ...mended.count, agreeing: 2, result: { ...mended.count.result, yes: [1] } };
  localStorage.setItem(`quorate/1/${id}/ending`, JSON.stringify({ ...mended, count }));
  assert.equal(yes(device().soFar), undefined);
  assert.deepEqual(yes(device().merge(mended)), counts);
});

test("a deadline that only the site's result gave is mended with it", async () => {
  const withDeadline = async (deadline: string): Promise<Ending> => {
    const mirror = { ...right, proceedings: { deadline } };
    const { count } = await fetchEnding(boardWith({ mirror }));
    return { close: { position: 7, byOfficer: true, time: undefined }, count };
  };
  device().merge(await withDeadline("2930-05-14T20:00:00Z"));
  device().merge(await withDeadline("2030-05-14T20:00:00Z"));
  assert.equal(device().deadline, Date.parse("2030-05-14T20:00:00Z"));
});

test("a receipt whose index is past its head is called changed, and not unsigned", async () => {
  const receipt = Buffer.from(formats.receipt, "hex").toString();
  for (const index of ["99", "9".repeat(20), "01"]) {
    const changed = receipt.replace(/index \d+/, `index ${index}`);
    assert.equal((await checkReceipt(boardWith({ mirror: right }), changed)).kind, "changed");
  }
});

test("a wrong opening is named though the site's copy is older", async () => {
  const counters = { ...right, excluded: [{ authority: 3 }] };
  assert.deepEqual((await fetchEnding(boardWith({ mirror: right, counters }))).count.excluded, [3]);
});

test("counters of another election at the same addresses end nothing", async () => {
  assert.deepEqual(yes(await fetchEnding(boardWith({ counters: right }))), counts);
  const ending = await fetchEnding(boardWith({ counters: right, election: "0".repeat(64) }));
  assert.equal(hasEnded(ending), false);
});

test("a device gives up the copy's figures for the authorities', and never the reverse", async () => {
  const copy = await fetchEnding(boardWith({ mirror: turned }));
  const known = device();
  known.merge(copy);
  assert.deepEqual(yes(known.merge(await fetchEnding(boardWith({ counters: right })))), counts);
  assert.deepEqual(yes(known.merge(copy)), counts);
});

test("a tab that knows less does not erase what another tab stored", async () => {
  const [first, second] = [device(), device()];
  first.merge(await fetchEnding(boardWith({ counters: right })));
  first.extend(8e15);
  second.merge(await fetchEnding(boardWith({ mirror: {} })));
  const later = device();
  assert.deepEqual([yes(later.soFar), later.deadline], [counts, 8e15]);
});

test("the site's copy does not vouch for a receipt when the board shows another history", async () => {
  const receipt = Buffer.from(formats.receipt, "hex").toString();
  const board = boardWith({ mirror: {} });
  assert.equal((await checkReceipt(board, receipt)).kind, "held");
  board.head = async () => ({ size: 2, root: new Uint8Array(32) });
  assert.equal((await checkReceipt(board, receipt)).kind, "conflict");
  board.head = async () => ({ size: 900, root: new Uint8Array(32) });
  board.compare = async () => "conflict";
  assert.equal((await checkReceipt(board, receipt)).kind, "conflict");
});

test("an older copy does not vouch for a receipt of another history", async () => {
  const secret = new Uint8Array(32);
  const key = ed25519.getPublicKey(secret);
  const replicas = [{ ...at(manifest.replicas, 0), logKey: key, cosignerKey: key }];
  const base64 = (bytes: Bytes) => Buffer.from(bytes).toString("base64");
  const certify = ({ size, root }: TreeHead) => {
    const text = `${manifest.origin}\n${size}\n${base64(root)}\n`;
    const line = (name: string, type: number, time: Bytes, message: string) => {
      const keyId = sha256(concat(utf8(`${name}\n`), u8(type), key)).slice(0, 4);
      return `\u2014 ${name} ${base64(concat(keyId, time, ed25519.sign(utf8(message), secret)))}\n`;
    };
    const cosigned = line("replica-1", 4, new Uint8Array(8), `cosignature/v1\ntime 0\n${text}`);
    return `${text}\n${line(manifest.origin, 1, new Uint8Array(), text)}${cosigned}`;
  };
  const log = await record.inMirror(async (log) => log);
  assert.ok(log && log.head.size > 8 && log.head.size < 16);
  const leaves = await Promise.all(times(8, async (i) => leafHash(await log.entry(i))));
  const { network } = boardWith({ mirror: {} });
  const board = new Board({ ...manifest, replicas, quorum: 1 }, async (call) =>
    call.address === MIRROR && call.path === "/checkpoint"
      ? { status: 200, body: utf8(certify(log.head)) }
      : network(call),
  );
  const findingFor = async (first: Bytes[]) => {
    const later = [...first, ...times(16 - first.length, (i) => leafHash(u8(i)))];
    const path = await new TiledLog({ size: 16, root: u8(0) }, async () => concat(...later)).path(
      1,
    );
    const root = path.reduce(
      (below, sibling, level) =>
        level === 0 ? nodeHash(sibling, below) : nodeHash(below, sibling),
      at(later, 1),
    );
    return (await checkReceipt(board, writeReceipt(1, path, certify({ size: 16, root })))).kind;
  };
  assert.equal(await findingFor(leaves), "held");
  assert.equal(await findingFor(leaves.slice(0, 3)), "conflict");
});
