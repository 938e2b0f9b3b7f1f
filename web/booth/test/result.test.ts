// Whose word the pages take for the result. The record is the frozen one of the test vectors.
import assert from "node:assert/strict";
import { existsSync, readFileSync } from "node:fs";
import { beforeEach, test } from "node:test";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToHex } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { Board } from "../src/client/board.ts";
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
const { id, formats } = JSON.parse(readFileSync(`${FOLDER}/vectors.json`, "utf8"));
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
const right = await record.inMirror(async (log) => {
  const size = ((await record.ending(log))?.close.position ?? 0) + 1;
  const root = bytesToHex(await log.rootAt(size));
  return { state: "final", ballots: 3, yes: [1], used: [1, 2], close_size: size, close_root: root };
});
const turned = { ...right, yes: [3] };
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
  assert.deepEqual(yes(await fetchEnding(boardWith({ mirror: right }))), [1]);
  assert.deepEqual(yes(await fetchEnding(boardWith({ mirror: turned, counters: right }))), [1]);
});

test("a wrong opening is named though the site's copy is older", async () => {
  const counters = { ...right, excluded: [{ authority: 3 }] };
  assert.deepEqual((await fetchEnding(boardWith({ mirror: right, counters }))).count.excluded, [3]);
});

test("counters of another election at the same addresses end nothing", async () => {
  assert.deepEqual(yes(await fetchEnding(boardWith({ counters: right }))), [1]);
  const ending = await fetchEnding(boardWith({ counters: right, election: "0".repeat(64) }));
  assert.equal(hasEnded(ending), false);
});

test("a device gives up the copy's figures for the authorities', and never the reverse", async () => {
  const copy = await fetchEnding(boardWith({ mirror: turned }));
  const known = new KnownEnding(id, 0);
  known.merge(copy);
  assert.deepEqual(yes(known.merge(await fetchEnding(boardWith({ counters: right })))), [1]);
  assert.deepEqual(yes(known.merge(copy)), [1]);
});

test("a tab that knows less does not erase what another tab stored", async () => {
  const [first, second] = [new KnownEnding(id, 0), new KnownEnding(id, 0)];
  first.merge(await fetchEnding(boardWith({ counters: right })));
  first.extend(8e15);
  second.merge(await fetchEnding(boardWith({ mirror: {} })));
  const later = new KnownEnding(id, 0);
  assert.deepEqual([yes(later.soFar), later.deadline], [[1], 8e15]);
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
