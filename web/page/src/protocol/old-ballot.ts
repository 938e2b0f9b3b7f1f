// A finished ballot of version 1 or 2, which a device may still have to post.
import { type Bytes, Reader, unlessInvalid } from "./bytes.ts";
import { FRESH } from "./fresh-slot.ts";
import type { Manifest } from "./manifest.ts";

/** A fresh slot's serial, commitment and signature. */
const FRESH_SLOT_BYTES = 16 + 32 + 64;

/**
 * Whether another ballot of hers could share masks with this one. Her standby masks hide one ballot
 * in version 1, and three in version 2. One more shows which answers differ.
 */
export function repeatsMasks(manifest: Manifest, ballot: Bytes): boolean {
  if (manifest.format.isCurrent) return false;
  const input = new Reader(ballot);
  const isAllFresh = () => {
    input.raw(2 + 4 + 1 + 32); // The header and the session.
    return manifest.authorities.every(() => input.u8() === FRESH && input.raw(FRESH_SLOT_BYTES));
  };
  // The board judges bytes that are no ballot.
  return unlessInvalid(isAllFresh) === false;
}
