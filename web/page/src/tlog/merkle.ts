// RFC 6962 trees. Sizes may pass 2^31, so indices are halved by division and never by shifts.
import { sha256 } from "@noble/hashes/sha2.js";
import { type Bytes, check, concat, equal, times, u8 } from "../protocol/bytes.ts";

export interface TreeHead {
  readonly size: number;
  readonly root: Bytes;
}

export const leafHash = (entry: Bytes): Bytes => sha256(concat(u8(0), entry));
export const nodeHash = (left: Bytes, right: Bytes): Bytes => sha256(concat(u8(1), left, right));

export function splitHashes(bytes: Bytes): Bytes[] {
  check(bytes.length % 32 === 0, "not a list of hashes");
  return times(bytes.length / 32, (i) => bytes.slice(32 * i, 32 * i + 32));
}

/** The size of a tree's left subtree: the largest power of two below its own size. */
export function leftSize(size: number): number {
  let left = 1;
  while (2 * left < size) left *= 2;
  return left;
}

function take(hashes: Bytes[]): Bytes {
  const last = hashes.pop();
  check(last !== undefined, "the proof is too short");
  return last;
}

export function checkInclusion(head: TreeHead, index: number, leaf: Bytes, path: Bytes[]): void {
  check(index < head.size, "the position is past the head");
  const unused = [...path];
  const root = (position: number, size: number): Bytes => {
    if (size === 1) return leaf;
    const [left, sibling] = [leftSize(size), take(unused)];
    return position < left
      ? nodeHash(root(position, left), sibling)
      : nodeHash(sibling, root(position - left, size - left));
  };
  check(equal(root(index, head.size), head.root) && unused.length === 0, "wrong Merkle path");
}

export function checkConsistency(older: TreeHead, newer: TreeHead, proof: Bytes[]): void {
  check(0 < older.size && older.size <= newer.size, "the heads are out of order");
  const unused = [...proof];
  const roots = (old: number, size: number, whole: boolean): [Bytes, Bytes] => {
    if (old === size) {
      const shared = whole ? older.root : take(unused);
      return [shared, shared];
    }
    const [left, sibling] = [leftSize(size), take(unused)];
    if (old <= left) {
      const [before, after] = roots(old, left, whole);
      return [before, nodeHash(after, sibling)];
    }
    const [before, after] = roots(old - left, size - left, false);
    return [nodeHash(sibling, before), nodeHash(sibling, after)];
  };
  const [before, after] = roots(older.size, newer.size, true);
  check(
    unused.length === 0 && equal(before, older.root) && equal(after, newer.root),
    "wrong consistency proof",
  );
}
