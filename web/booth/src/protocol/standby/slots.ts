// A ballot's slots in versions 1 and 2: fresh from a mask reply, and otherwise from the standby table.
import { checkInclusion, leafHash } from "../../tlog/merkle.ts";
import { at, type Bytes, check, concat, equal, Reader, times, u8, u32 } from "../bytes.ts";
import type { MemberKey } from "../credential.ts";
import type { FreshSlot } from "../fresh-slot.ts";
import type { Generators } from "../generators.ts";
import {
  decodePoint,
  encodePoints,
  encodeScalars,
  expand,
  hashToScalar,
  mod,
  Point,
  type Scalar,
  secretProduct,
  terms,
} from "../group.ts";
import { hash } from "../hash.ts";
import { checkSet } from "../line.ts";
import { authorityOf, type Manifest } from "../manifest.ts";
import { secretSum } from "../secret-sum.ts";
import { combine } from "../sharing.ts";

const STANDBY_PROOFS = 0x13;
const KINDS = { onePad: 1, clear: 2, threePads: 3 };

/** A mask's value for each lane, and then rho. */
type Pad = Scalar[];

/**
 * A slot, with what only she knows of it. Its mask is the polynomial of its pads at the ballot's x.
 * Only a standby slot has more than one.
 */
export interface Slot {
  readonly kind: "fresh" | "standby" | "clear";
  readonly authority: number;
  /** One for each pad, and none in a clear slot. */
  readonly commitments: Point[];
  readonly pads: Pad[];
  readonly bare: Bytes;
  /** Empty unless the slot is fresh. */
  readonly signature: Bytes;
}

export const asSlot = ({ mask, rho, commitment, ...slot }: FreshSlot): Slot => ({
  ...slot,
  kind: "fresh",
  commitments: [commitment],
  pads: [[...mask, rho]],
});

/** Each slot's mask and rho in this ballot, and its C_j as terms. */
export function masksOf(manifest: Manifest, name: Bytes, slots: Slot[]) {
  const fresh = slots.filter((slot) => slot.kind === "fresh");
  const numbered = fresh.flatMap((slot) => [u8(slot.authority), slot.bare]);
  const x = hashToScalar("standby-point", manifest.id, name, ...numbered);
  return slots.map(({ pads, commitments }) => {
    const powers = pads.map((_, degree) => mod(x ** BigInt(degree)));
    const value = combine(powers, pads);
    const commitment = terms(powers, commitments);
    return { mask: value.slice(0, -1), rho: at(value, value.length - 1), commitment };
  });
}

/** What her code gives for an authority's standby slot, and the entry that its table should hold. */
function standbyPads(
  manifest: Manifest,
  bases: Generators,
  lanes: number,
  key: MemberKey,
  authority: number,
) {
  const standbyKey = decodePoint(authorityOf(manifest, authority).standbyKey);
  const shared = secretProduct(key.secret, standbyKey);
  const fields = [manifest.definitionHash, u32(key.member), u8(authority), shared.toBytes()];
  const [count, width] = [manifest.version === 1 ? 1 : 3, lanes + 1];
  const drawn = expand(hash("standby", ...fields), count * width);
  const pads = times(count, (d) => drawn.slice(d * width, (d + 1) * width));
  const commitments = pads.map((pad) => secretSum(...bases.com(pad, at(pad, lanes))));
  const encoded = encodePoints(...commitments);
  const entry = count === 1 ? encoded : hash("standby-entry", encoded).slice(0, 32);
  const bare = concat(u8(count === 1 ? KINDS.onePad : KINDS.threePads), encoded);
  return { pads, commitments, bare, entry };
}

/** A slot is clear only if the entry proven to be at exactly (j, i) differs from her own. */
export function standbySlots(
  manifest: Manifest,
  bases: Generators,
  lanes: number,
  key: MemberKey,
  proofs: Bytes,
): Slot[] {
  const items = Reader.whole(STANDBY_PROOFS, proofs, (input) => {
    check(input.u32() === key.member, "the entries are another member's");
    return times(input.u8(), () => ({
      authority: input.u8(),
      entry: input.bytes32(),
      path: times(input.u8(), input.bytes32),
    }));
  });
  const authorities = items.map(({ authority }) => authority).sort((a, b) => a - b);
  check(checkSet(manifest, authorities).length <= manifest.maxAbsent, "too many entries");
  return items.map((item) => {
    const { authority } = item;
    const table = { size: manifest.rollSize, root: at(manifest.contributions, authority - 1) };
    checkInclusion(table, key.member, leafHash(item.entry), item.path);
    const { entry, ...own } = standbyPads(manifest, bases, lanes, key, authority);
    const common = { authority, signature: new Uint8Array() };
    if (equal(entry, item.entry)) return { ...common, ...own, kind: "standby" };
    const pads = [times(lanes + 1, () => 0n)];
    return { ...common, kind: "clear", commitments: [], pads, bare: u8(KINDS.clear) };
  });
}

/** For a clear slot: the point that her pads derive from, and a proof that it is hers. */
export function tableProof(manifest: Manifest, key: MemberKey, authority: number): Bytes {
  const base = decodePoint(authorityOf(manifest, authority).standbyKey);
  const statement = concat(manifest.id, u32(key.member), u8(authority));
  const shared = secretProduct(key.secret, base).toBytes();
  const w = hashToScalar("table-nonce", statement, encodeScalars(key.secret));
  const first = [Point.BASE, base].map((point) => secretProduct(w, point).toBytes());
  const c = hashToScalar("table-proof", statement, shared, ...first);
  return concat(shared, encodeScalars(c, w + c * key.secret));
}
