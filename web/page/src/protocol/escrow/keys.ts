// The keys that an absent authority's share is encrypted to.
import { bytesToHex } from "@noble/hashes/utils.js";
import { at, check, concat, u8 } from "../bytes.ts";
import { checkSignature, decodePoint, type Point } from "../group.ts";
import type { Manifest } from "../manifest.ts";

/** A table of this width repays itself within one escrow slot: see journal/page-on-a-phone.md. */
const TABLE_BITS = 4;

const keyBytes = (manifest: Manifest, j: number) => at(manifest.contributions, j - 1).slice(0, 32);

/** Without its proof, an authority could publish a multiple of another's key. */
export function checkEscrowKeys(manifest: Manifest): void {
  const keys = manifest.contributions.map((contribution, i) => {
    const [key, statement] = [
      keyBytes(manifest, i + 1),
      concat(manifest.definitionHash, u8(i + 1)),
    ];
    checkSignature(key, "escrow-key-proof", statement, contribution.slice(key.length));
    return bytesToHex(key);
  });
  check(new Set(keys).size === keys.length, "two authorities have one escrow key");
}

const withTables = new Map<string, Point>();

/** EK_j. The curve library builds its table at the first product, and keeps it for every session. */
export function escrowKey(manifest: Manifest, j: number): Point {
  const bytes = keyBytes(manifest, j);
  const name = bytesToHex(bytes);
  const key = withTables.get(name) ?? decodePoint(bytes).precompute(TABLE_BITS);
  withTables.set(name, key);
  return key;
}
