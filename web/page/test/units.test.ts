import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bundle, STATIC } from "../bundle.ts";
import { readAnswer } from "../src/client/held-answer.ts";
import { at, type Bytes, concat, Invalid, times, u8, u16, utf8 } from "../src/protocol/bytes.ts";
import { readCode } from "../src/protocol/code.ts";
import {
  hashToPoint,
  hashToScalar,
  Point,
  publicSum,
  randomScalar,
  type Term,
} from "../src/protocol/group.ts";
import { hash } from "../src/protocol/hash.ts";
import type { Manifest } from "../src/protocol/manifest.ts";
import { secretSum } from "../src/protocol/secret-sum.ts";
import { combine, evaluate, weights } from "../src/protocol/sharing.ts";
import { checkConsistency, checkInclusion, leafHash } from "../src/tlog/merkle.ts";
import { type Files, TiledLog, tilePath } from "../src/tlog/tiles.ts";
import { possibleCodes } from "../src/ui/pasted.ts";
import { closingMoment, moment, percent, useTexts } from "../src/ui/texts.ts";
import english from "../static/texts.json" with { type: "json" };

useTexts(english);

test("the committed bundle is up to date: if not, run `npm run bundle`", async () => {
  for (const [name, text] of await bundle()) {
    assert.ok(readFileSync(`${STATIC}/${name}`, "utf8") === text, name);
  }
});

test("a code works under one election id, and never under none", () => {
  const filled = (byte: number) => new Uint8Array(32).fill(byte);
  const manifest = { id: filled(1), definitionHash: filled(2), rollSize: 9 } as Manifest;
  const body = Uint8Array.from([0, 0, 0, 7, ...times(16, (i) => i)]);
  const code = (check: Bytes) =>
    [
      ...BigInt(`0x${Buffer.from([...body, ...check.slice(0, 5)]).toString("hex")}`)
        .toString(32)
        .padStart(40, "0"),
    ]
      .map((digit) => "0123456789ABCDEFGHJKMNPQRSTVWXYZ"[Number.parseInt(digit, 32)])
      .join("");
  const tied = code(hash("code-check", manifest.id, body));
  const key = readCode(manifest, tied);
  assert.equal("member" in key && key.member, 7);
  assert.deepEqual(readCode({ ...manifest, id: filled(3) }, tied), { slip: "check" });
  const untied = code(hash("credential-check", manifest.definitionHash, body));
  assert.deepEqual(readCode(manifest, untied), { slip: "check" });
});

test("the weights reconstruct a sharing, and notice any one changed share", () => {
  for (const [n, threshold] of [
    [2, 2],
    [5, 2],
    [7, 4],
    [9, 8],
  ] as const) {
    const polynomials = [5n, 8n].map((value) => [value, ...times(threshold - 1, randomScalar)]);
    const shares = times(n, (i) => polynomials.map((lane) => evaluate(lane, BigInt(i + 1))));
    const w = weights(threshold, times(n - threshold, randomScalar));
    assert.deepEqual(combine(w, shares), [5n, 8n]);
    for (const [i, share] of shares.entries()) {
      for (const [l, value] of share.entries()) {
        assert.notDeepEqual(combine(w, shares.with(i, share.with(l, value + 1n))), [5n, 8n]);
      }
    }
  }
});

test("a secret sum is the library's sum, at the edges of its digits too", () => {
  const { ORDER } = Point.Fn;
  const edges = [0n, 1n, 2n, 15n, 16n, 2n ** 252n - 1n, 2n ** 252n, ORDER - 2n, ORDER - 1n, -3n];
  const scalars = [...edges, ...times(6, (i) => hashToScalar("test", u8(i)))];
  const all = scalars.map((scalar, i): Term => [scalar, hashToPoint("test", u8(i))]);
  for (const some of [[], all, [[7n, Point.ZERO] as const], ...all.map((term) => [term])]) {
    assert.ok(secretSum(...some).equals(publicSum(...some)), String(some[0]?.[0]));
  }
});

// RFC 6962's definitions, on whole lists of leaves and with another SHA-256.
const half = (leaves: Bytes[]) => 2 ** Math.ceil(Math.log2(leaves.length) - 1);

function root(leaves: Bytes[]): Bytes {
  if (leaves.length === 1) return at(leaves, 0);
  const [left, right] = [leaves.slice(0, half(leaves)), leaves.slice(half(leaves))];
  return createHash("sha256").update(u8(1)).update(root(left)).update(root(right)).digest();
}

function path(m: number, leaves: Bytes[]): Bytes[] {
  if (leaves.length === 1) return [];
  const k = half(leaves);
  const [left, right] = [leaves.slice(0, k), leaves.slice(k)];
  return m < k ? [...path(m, left), root(right)] : [...path(m - k, right), root(left)];
}

function proof(m: number, leaves: Bytes[], whole: boolean): Bytes[] {
  if (m === leaves.length) return whole ? [] : [root(leaves)];
  const k = half(leaves);
  const [left, right] = [leaves.slice(0, k), leaves.slice(k)];
  return m <= k
    ? [...proof(m, left, whole), root(right)]
    : [...proof(m - k, right, false), root(left)];
}

test("Merkle proofs hold only for their own position and history", () => {
  const other = leafHash(u8(255));
  for (let size = 1; size <= 20; size++) {
    const leaves = times(size, (i) => leafHash(u8(i)));
    const head = { size, root: root(leaves) };
    for (const [i, leaf] of leaves.entries()) {
      const own = path(i, leaves);
      checkInclusion(head, i, leaf, own);
      assert.throws(() => checkInclusion(head, i + 1, leaf, own), Invalid);
      assert.throws(() => checkInclusion(head, i, leaf, [other, ...own]), Invalid);
      const [prefix, link] = [leaves.slice(0, i + 1), proof(i + 1, leaves, true)];
      checkConsistency({ size: i + 1, root: root(prefix) }, head, link);
      const forked = { size: i + 1, root: root(prefix.with(0, other)) };
      assert.throws(() => checkConsistency(forked, head, link), Invalid);
    }
  }
});

/** Reads these bytes as a held answer that comes in pieces of this size. */
async function readHeld(bytes: Bytes, size: number) {
  const pieces = times(Math.ceil(bytes.length / size), (i) =>
    bytes.slice(i * size, (i + 1) * size),
  );
  const stream = new ReadableStream({
    pull: (out) => (pieces.length > 0 ? out.enqueue(pieces.shift()) : out.close()),
  });
  const response = new Response(stream, {
    headers: { "content-type": "application/x-quorate-held" },
  });
  const beats: number[][] = [];
  const { status, headers, body } = await readAnswer(response, 8, (beat) => beats.push([...beat]));
  return [beats, status, headers.get("notices"), [...body]];
}

test("a held answer reads the same in pieces of any size, and a damaged one is read or refused", async () => {
  const headers = utf8("notices: ab\n");
  const head = concat(Uint8Array.of(2, 7, 0, 1, 9, 0), u16(409), u16(headers.length), headers);
  const whole = concat(head, Uint8Array.of(0, 1, 2));
  for (let size = 1; size <= whole.length; size++) {
    assert.deepEqual(await readHeld(whole, size), [[[7, 0], [9]], 409, "ab", [0, 1, 2]]);
    if (size < head.length) await assert.rejects(readHeld(whole.slice(0, size), 3), Invalid);
    for (const byte of [0, 1, 10, 128, 255]) {
      await readHeld(whole.with(size - 1, byte), 5).catch((error) =>
        assert.ok(error instanceof Invalid),
      );
    }
  }
  await assert.rejects(readHeld(concat(head, new Uint8Array(9)), 4), /too long/);
});

test("tiles are named as C2SP names them", () => {
  assert.equal(tilePath(0, 7, 256), "/tile/0/007");
  assert.equal(tilePath(0, 16_406, 5), "/tile/0/x016/406.p/5");
});

test("a code is found in a link or a mail, however it was pasted", () => {
  const code = "00000-1ABCD-EFGHJ-KMNPQ-RSTVW-XYZ01-23456-789AB";
  const link = `https://vote.example.org/2030/#${code}`;
  for (const pasted of [
    code,
    `<${link}>.`,
    `(${link}),`,
    `${link}?utm_source=mail&utm_medium=x`,
    `${link.replace("#", "?utm_source=mail#")}&fbclid=a1`,
    `\u200e${code.replaceAll("-", "\u00ad-\u200b")}\u2069`,
    `https://filter.example.net/?url=${encodeURIComponent(link)}&data=05%7C01`,
    `#${code.replaceAll("-", "%20")}%E2%80%8B`,
    `> Your code is ${code.slice(0, 18)}\r\n> ${code.slice(18)}. Keep it secret.`,
    code.replace(/[0-9A-Z]/g, (c) => String.fromCharCode(c.charCodeAt(0) + 0xfee0)),
  ]) {
    const found = possibleCodes(pasted).map((text) => text.replace(/[ -]/g, ""));
    assert.ok(found.includes(code.replaceAll("-", "")), pasted);
  }
  assert.equal(possibleCodes(`${link.slice(0, -1)}.`)[0], code.slice(0, -1));
  assert.equal(possibleCodes(code.replaceAll("-", "."))[0], code);
});

test("an older copy agrees with a later path only if they share a history", async () => {
  const logOf = (entries: number[]) => {
    const leaves = entries.map((entry) => leafHash(u16(entry)));
    return new TiledLog({ size: leaves.length, root: root(leaves) }, async () => concat(...leaves));
  };
  const path = await logOf([0, 1, 2, 3, 4, 5, 6]).path(1);
  assert.equal(await logOf([0, 1]).agreesWith(1, path, 7), true);
  assert.equal(await logOf([0, 1, 2, 3, 4]).agreesWith(1, path, 7), true);
  assert.equal(await logOf([9, 1]).agreesWith(1, path, 7), false);
  assert.equal(await logOf([0, 1, 2, 9, 4]).agreesWith(1, path, 7), false);
});

test("tiles prove each entry and earlier root, and one changed bit in any is noticed", async () => {
  for (const size of [1, 2, 255, 256, 257, 700]) {
    const entries = times(size, u16);
    const leaves = entries.map(leafHash);
    const stored = new Map<string, Bytes>();
    const groups = times(Math.ceil(size / 256), (i) => [256 * i, 256 * i + 256] as const);
    for (const [i, range] of groups.entries()) {
      const some = entries.slice(...range);
      stored.set(tilePath(0, i, some.length), concat(...leaves.slice(...range)));
      stored.set(tilePath("entries", i, some.length), concat(...some.flatMap((e) => [u16(2), e])));
    }
    const upper = groups.slice(0, size / 256).map((range) => root(leaves.slice(...range)));
    stored.set(tilePath(1, 0, upper.length), concat(...upper));
    const head = { size, root: root(leaves) };
    for (const i of new Set([0, size >> 1, size - 1])) {
      const read = new Set<string>();
      const honest: Files = async (path) => read.add(path) && stored.get(path);
      const both = (log: TiledLog) => Promise.all([log.entry(i), log.rootAt(i + 1)]);
      const expected = [at(entries, i), Uint8Array.from(root(leaves.slice(0, i + 1)))];
      assert.deepEqual(await both(new TiledLog(head, honest)), expected);
      for (const wrong of read) {
        const lying: Files = async (path) => stored.get(path)?.map((b) => b ^ +(path === wrong));
        await assert.rejects(both(new TiledLog(head, lying)), Invalid, wrong);
      }
    }
  }
});

test("a share has the digits that keep it on its side of every usual majority", () => {
  assert.deepEqual(
    [3008, 2007, 2674, 2673, 4010, 4011, 1, 0].map((votes) => percent(votes, 4011)),
    ["74.99%", "50.04%", "66.7%", "66.6%", "99.98%", "100.0%", "0.02%", "0.0%"],
  );
  assert.equal(percent(2_799_999, 4_200_000), "66.6666%");
  assert.equal(percent(2_100_001, 4_200_000), "50.00002%");
  assert.equal(percent(0, 0), "0.0%");
});

test("a date follows the device's region, and stays in the page's language", () => {
  const on = (device: string) => moment(Date.UTC(2030, 4, 14, 19), "Europe/London", device);
  assert.match(on("en-GB"), /^14 May 2030.* 20:00 BST$/);
  assert.match(on("en-US"), /^May 14, 2030.* 8:00\sPM/);
  assert.equal(on("de-DE"), on("en-US"));
});

test("a close at midnight belongs to the day that it ends", () => {
  const closing = (hour: number) =>
    closingMoment(Date.UTC(2030, 4, 14, hour), "Europe/London", "en-GB");
  assert.equal(closing(23), "14 May 2030 at midnight (24:00 BST)");
  assert.match(closing(24), /^15 May 2030.* 0?1:00 BST$/);
});
